# ADM5: A rewind brought back expired events

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test
- Test: `TestARewindKeepsWhatHadRightlyExpired` in internal/writer
- Cost: none

## How it showed

Events expired, and the retention was lengthened. After `backup --rewind` and a restore, they were back.

## Cause

The rewind worked the expiry out anew, by the present retention.

## Fix

It goes back by no more than the stamps do, and not at all unless the witnessed time, which expiry goes by, was ahead too.
