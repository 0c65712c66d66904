# CN2: A rewrite that outgrows a full log disk never ends

- Status: open
- Kind: hang
- Test: `TestAFullLogTakesRemovalsAfterItsStateGrew` in internal/log/logserver is expected to fail
- Cost: None
- Known issue: A log node keeps room for its state as it was at its last rewrite. If the state has grown by more than about 5 MiB since, and the disk is nearly full, the next rewrite can take the last byte and stop the node's writes. On a majority of log nodes that makes writes, deletes and drops wait until there is room. It was seen in about one run in seven when disks of 22 to 24 MiB filled with over 10 MB of deletes while the retention worker was away, and it then returned. Keep the retention worker running and the log disks well short of full. If it happens, enlarge the disks: writes returned within 20 s, with no restart.

**How it showed.** In [B7's](bug-b7-full-log-was-never-trimmed.md) reproduction, with three log nodes and deletes of 30,000 bytes: 4 of 22 runs that filled the disks, and 3 of 24 on an earlier build.
Each stuck node logged "the log's disk is full; waiting for room". It held the old segment of 17 MB, a new one of 5 to 8 MB and an empty reserve, and reported 17 or so records in 13 to 14 MB.
Writes and a drop still waited 90 s later. Larger disks ended it in 3 of 3 runs. No loss or wrong answer was seen. A restart was not tried.

**Cause.** This much is read from the code, and the test shows the hang on one node with a fake disk:

1. `replica.stateBytes` is the size of the replica's *last checkpoint*. It does not follow the machine as records are applied.
2. The reserve (`ReserveWanted`), the three steps of refusal (`checkHealth`), `fits`, and the decision to start a rewrite (`tickSpace`) all go by that number.
3. While the records that grew the state are retained, they count as live and hide the error. A trim takes them out of the count, though their content is still in the state. A rewrite then looks cheap, and starts.
4. The rewrite writes the state at its real size and uses up the reserve. `writeBatches` retries that batch for ever, and every commit waits behind it, also those that would shrink the state. The old segment is removed only after the new one is complete.

These parts are inferred, since no stuck node's state was decoded:

- That the cluster's hang is the one in the test. The sizes fit: 13 to 14 MB is what the new segment would have taken.
- That the state consisted of the deletes' conditions. A dataset keeps them in `Deletes`, and then in `Retired` once no block needs them, so having no blocks does not spare it.
- That most runs escape because the deletes leave the state before the rewrite freezes it, or because an earlier rewrite measured most of it.

The test differs from the cluster's case: its machine keeps every record, and its disk is filled from outside once the state has grown. With a machine that keeps nothing, it passes.

**What is left to try.** No fix is merged, for lack of time to test one.

1. *Count the present state.* In `countLive` and `liveBytes`, take the larger of `stateBytes` and `Freezer.SnapshotBytes`. The reserve then grows with the state, refusals begin in time, and a rewrite that can't fit doesn't start.
   A three-line trial of this in `countLive` made the test pass 5 times of 5, and was run on nothing else. It would not cure the cluster's case alone: **the shard's `SnapshotBytes` counts only receipts and blocks**, and must count the conditions too.
   A state that is already too large for its disk would then have the records refused that shrink it, so those of upkeep must still pass while there is room for them.
2. *Check again before writing a state.* Once a state is encoded, frozen or not, its size is exact. If it exceeds what is usable, give the rewrite up, as `advanceRewrite` does after a failed read, and remember the size. This covers a bad estimate, and growth during a rewrite.
3. *Bound the bytes of the deletes that a shard keeps.* That narrows this case, but receipts and blocks grow a state too.

The first two together should close the class. Both change internal/log/core, so they need the simulator's full run, with a machine whose state grows on small disks.
