# OPS11: `send` refused the exports of wide datasets

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAFileMayHaveMoreNamesThanABatch` and `TestTheWidestEventHasRoomForItsTime` in internal/eventfile
- Cost: none

## How it showed

An export with 9,000 names was refused, and so was one with an event of 1,024 fields.

## Cause

Batches were cut only by events and bytes. A `time` counted as a field only if it was sent.

## Fix

The check of a file notes where the names run out, and a batch begins there, from a pipe too. `time` never counts.
