# OLD1: Logs resumed on disks from before an accepted loss

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a log resumes on old disks if no node that saw more answers
- Kind: lost data
- Found by: a model's reading of [REV2](rev2-an-idle-log-resumes-on-old-disks.md)'s fix, and then shown on real processes
- Test: `TestAnIdleLogWaitsBesideThoseThatAreSuperseded` in test/scenario, `TestAfterALossAClientKnowsTheEndOfEveryLog` in internal/log/highwater, `TestALogThatWasLeftBehindMakesNoOtherSeemLossy` in internal/log/core. `TestALogWithoutAnIntactMajorityShowsOldDisks` there is expected to fail
- Cost: after a loss, each node that stores nothing asks each log one question

## How it showed

A loss was accepted, and later all log disks were swapped for copies from before it. Every log resumed, though an ingest node had seen the later history of some. No lost write was shown: in two tries at a log that had been seen, the histories that a starting node gets from its peers, and then the blob store's fence, refused the batch.

## Cause

Log nodes left an earlier history to the clients, who refuse it. But a client did so only for the logs that it had itself seen go on.

## Fix

After a loss, [each client notes the end of every log](../each-log-shows-its-age.md), and no log resumes short of that. It makes no difference any more whether a log node is silent.

## Why the rest can't be fixed

A busy log is on a, b and c, and an idle one on d, e and f. A client has seen the busy log reach 100, and the idle one 7. After a power cut b's disk is empty, c is silent, a has the busy log through 50, and d, e and f have the idle one through 7.

1. Node a was only behind. The idle log is whole, and must resume by itself.
2. All disks were put back to such a moment. The idle log had gone on to 8, which only clients that are now silent saw.

The disks and the clients that answer are the same in both. The same holds if the busy log's replicas are from before an accepted loss: they were left behind in the first history, and put back in the second. In the second, writes that only silent clients saw are missing until the current disks return, which is [KN16](kn16-stale-files-and-joint-rollbacks.md)'s limit.
