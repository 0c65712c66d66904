# SC1: Late settings of a dataset that had been given up stayed in a shard of the next one

- Status: fixed
- Kind: lost data
- Test: `TestLateSettingsOfALostDatasetDoNotReachTheNext` in internal/writer
- Cost: Widening a dataset asks each new shard one more question, and writes one more record to each that has never had it. It does not begin until all of those answer. After an accepted loss, reconciling also writes a record for each name whose home has lost the dataset altogether

**How it showed.** By reading, as a limit of the fix of [RN1](rn1-late-word-of-a-lost-drop.md), and then on fake logs. A dataset was created with two partitions and a retention of an hour. The node paused just before it told the second shard.
The home lost the dataset in an accepted loss, and the node woke. The name was used again, with a retention of 1,000 hours. The second shard kept the hour, by which it expires its events.

**Cause.** A shard takes only settings of a higher version than it has. A round of reconciliation skips versions so that nothing from lost records can keep up, but it found no trace of this dataset. So the next one began at version 1 again.
RN1's fix left a trace only where there had been a drop. That trace was itself of version 1, and could tie in the same way.

**Fix.** Before any dataset grows, each shard that has never had it is told its name, with no version. A round now also finds the names that shards merely know, including those in a tenant's directory, and skips their versions.
So whatever a paused node may bring to a shard, that shard had the name before the home made the change. If it has lost the name too, the log refuses the node's record, which is from an earlier history.
