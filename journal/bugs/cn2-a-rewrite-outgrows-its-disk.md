# CN2: A rewrite that outgrows a full log disk never ends

- Status: fixed
- Kind: hang
- Test: `TestAFullLogTakesRemovalsAfterItsStateGrew` in internal/log/logserver; `TestRoomIsKeptForAStateAsItGrowsAndShrinks` and `TestAStateThatOutgrewItsDiskCanStillShrink` in internal/log/core; `TestTheEstimateOfASnapshotCountsDeletes` in internal/shard
- Cost: A log node's reserve grows with its states, and a nearly full one refuses writes and deletes that much sooner. On a nearly full disk a rewrite encodes each small state twice.

**How it showed.** In [B7's](b7-full-log-was-never-trimmed.md) reproduction, with three log nodes and deletes of 30,000 bytes: 4 of 22 runs that filled the disks, and 3 of 24 on an earlier build.
Each stuck node logged "the log's disk is full; waiting for room". It held the old segment of 17 MB, a new one of 5 to 8 MB and an empty reserve, and reported 17 or so records in 13 to 14 MB.
Writes and a drop still waited 90 s later. Larger disks ended it in 3 of 3 runs. No loss or wrong answer was seen. A restart was not tried.

**Cause.** This much was read from the code as it then was, and the test showed the hang on one node with a fake disk:

1. `replica.stateBytes` is the size of the replica's *last checkpoint*. It does not follow the machine as records are applied.
2. The reserve (`ReserveWanted`), the three steps of refusal (`checkHealth`), `fits`, and the decision to start a rewrite (`tickSpace`) all go by that number.
3. While the records that grew the state are retained, they count as live and hide the error. A trim takes them out of the count, though their content is still in the state. A rewrite then looks cheap, and starts.
4. The rewrite writes the state at its real size and uses up the reserve. `writeBatches` retries that batch for ever, and every commit waits behind it, also those that would shrink the state. The old segment is removed only after the new one is complete.

These parts are inferred, since no stuck node's state was decoded:

- That the cluster's hang is the one in the test. The sizes fit: 13 to 14 MB is what the new segment would have taken.
- That the state consisted of the deletes' conditions. A dataset keeps them in `Deletes`, and then in `Retired` once no block needs them, so having no blocks does not spare it.
- That most runs escape because the deletes leave the state before the rewrite freezes it, or because an earlier rewrite measured most of it.

The test differs from the cluster's case: its machine keeps every record, and its disk is filled from outside once the state has grown. With a machine that keeps nothing, it passes.

**Fix.** See internal/log/core/growth.go.

1. Once a second the node adds to each state's last exact size how far `Freezer.SnapshotBytes` has moved since, up or down. The reserve, the refusal of writes and removals, and the start of a rewrite go by that.
   The records of upkeep, and the entries that a follower takes, leave the growth out: only they can shrink a state that is already too large.
2. The shard's `SnapshotBytes` counts deletes, rules, dashboards and field names too. What a backup leaves out still goes by receipts and blocks alone.
3. Before a rewrite writes a state it has the exact size, and before each batch it adds up what is left. If that does not fit, it is abandoned, and starts anew once it does.
   It remembers what the estimate missed until that has halved, so it does not try again and again.

The reproduction held in 24 of 24 runs on disks of 22 to 24 MiB.

The simulator's nodes hold no reserve and its states are tiny, so its seeds run as before and never reach this code. The tests in internal/log/core do, in virtual time.
