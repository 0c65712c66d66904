# CI2: Batches were refused while every processor waited for a lock

- Status: fixed
- Kind: needless refusal
- Found by: CI
- Test: `TestNobodyWaitsForAUserThatHasLostItsProcessor` in internal/base/pool; the `TestTakeover` tests in test/scenario under `-race`
- Cost: a caller that finds the lock taken may allocate one more scratch item

## How it showed

Under `-race` the takeover tests sometimes got "the node is too busy to parse this tenant's batch", although each of their nodes has only eight writers.

## Cause

A dump of goroutines, taken when a batch had waited a second, showed 283 holders of the scheduler's slots queued at one mutex, that of `block`'s pool of encoders, and under ten doing anything else. The pools are shared by a whole process, in which these tests run 192 nodes. So a node's slots were all taken by callers that did no work, and its next batch timed out. The duty cycle, which was the first guess, has no part: these nodes know of no compactor.

## Fix

Nobody waits for a pool. A caller that finds its lock taken uses a `sync.Pool` beside it. The tests are as they were.

The three takeover tests together, under `-race`, on two cores with `GOMAXPROCS=7`:

| | Runs that failed | Waits of over 300 ms for a slot | Longest |
| --- | --- | --- | --- |
| Before | 4 of 4 | 371 to 1,089 | 6.1 s |
| After | 0 of 4 | 5 to 19 | 1.9 s |
