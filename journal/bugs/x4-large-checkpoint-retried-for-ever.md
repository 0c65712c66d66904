# X4: A checkpoint that was once too large was tried again for ever

- Status: fixed
- Kind: hang
- Test: `TestAShardIsCollectedOnceItsStateHasShrunk` in internal/retention
- Cost: none

## How it showed

A shard's state passed the limit of a blob, and then its only dataset was purged. An hour later the events were still stored, and the log untrimmed.

## Cause

The worker kept an image that it could not store, and preferred it to a new one without limit.

## Fix

An image that is too large is recorded without its blob, as on a full store, so trimming and collection go on even while the state stays large. After any other failure an image is kept for a minute at most.
