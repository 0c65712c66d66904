# SP1: With slow storage, a congestion window refused the senders that were being served

- Status: fixed
- Kind: hang
- Test: `TestHastySendersDoNotGetPatientOnesRefused` and `TestADeadShardDoesNotGetSlowBatchesForOthersRefused` in internal/ingest
- Cost: In a true overload a window aims at the timeout of the most patient senders, so more of the hasty ones time out. With a third of them hasty, a simulated overload acknowledged about 65% of what fits, where it was 91%, and none without windows.

## How it showed

It came with the congestion windows of [K9](k9-collapse-of-a-starved-fleet.md), and was in no release.

On real processes, log and blob nodes were paused in turn for 40 s, so that a batch took up to 2.5 s whatever the load. Of 17 batches a second, half had a timeout of 1.2 s and half of 40 s.
Of the 330 patient ones, 289 got 429. f18f650 saved them all, and so does the fix.

In a simulation, half of a tenant's batches hung, as on a dead shard, and the rest took 1.5 s. With timeouts of 2 s, 12 batches were saved where about 150 could have been.

## Cause

Slow batches together with senders that gave up were taken for a queue. A window then narrows until batches take half as long as those senders waited.
If the load is not the cause they never do, so it closes to one batch, and the senders that go on giving up keep it there.

## Fix

- A sender that gives up counts for nothing if another has lately waited longer and got its receipt. Such a receipt also ends a window.
- A window opens only if the sender that gave up waited little longer than the last slow batch took. In a queue the two are alike, and a batch for a dead shard waits far longer.

Storage that is slow for other reasons, and takes about as long as the most patient senders wait, still looks like a queue. That is among K9's costs.
