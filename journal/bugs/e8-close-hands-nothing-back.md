# E8: `Writer.Close` that ran out of time handed back none of its batches

- Status: fixed
- Kind: lost data
- Test: `TestCloseHandsBackWhatItGivesUpOn` in client
- Cost: none

## How it showed

`Close` with a deadline returned a bare `context deadline exceeded`, with no batches, no keys and no `ErrOutcomeUnknown`.

## Cause

It returned the context's error at once, and stopped the senders only afterwards.

## Fix

It stops the senders, waits for them, and returns a `BatchError` for each batch, the one that was still open included.
