# OLD1: Logs resumed on disks from before an accepted loss

- Status: partly fixed: a log without an intact majority still holds back no other
- Kind: lost data
- Found by: a model's reading of [REV2](rev2-an-idle-log-resumes-on-old-disks.md)'s fix, and then shown on real processes
- Test: `TestAnIdleLogWaitsBesideThoseThatAreSuperseded` in test/scenario. `TestALogWithoutAnIntactMajorityShowsOldDisks` in internal/log/core is expected to fail
- Cost: while only given-up replicas of some log answer, every other log whose voters restart together waits

## How it showed

A loss was accepted, and later all log disks were swapped for copies from before it. Every log resumed, though an ingest node had seen the later history of some. No lost write was shown: in two tries at a log that had been seen, the histories that a starting node gets from its peers, and then the blob store's fence, refused the batch.

## Cause

Log nodes left an earlier history to the clients, who refuse it. But a client does so only for the logs that it has itself seen go on.

## Fix

Log nodes and `recover` now share one test for old disks, which includes an earlier history.

A first version also held back the superseded log itself, and `TestWhatWasGivenUpStaysSoAfterEveryNodeHasRestarted` failed. That test was changed to fit, and then put back, since nothing showed it to be wrong. Such a log still resumes, and its clients refuse it.

## What is left, and why

A busy log is on a, b and c, and an idle one on d, e and f. After a power cut b's disk is empty, c is silent, and a lacks records that a client has seen.
In one history a was only behind, and the idle log must resume by itself. In the other all disks were rolled back to such a moment. The disks and the clients that answer are the same in both.

While a log node is silent, an earlier history holds back no other log either, since its replicas may only have been left behind ([RIP4](rip4-returning-nodes-stopped-every-log.md)).
