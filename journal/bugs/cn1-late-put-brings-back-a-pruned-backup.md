# CN1: A PUT that S3 carries out late brings back the manifest of a pruned backup

- Status: fixed
- Kind: false comfort
- Test: `TestALatePutBringsBackNoPrunedBackup`, `TestPruningThatStopsAtAnyStepLeavesOnlySoundBackups` and `TestAMarkOfPruningHidesNoNewBackup` in internal/backup
- Cost: a place has one more small object, `pruned/NUMBER`, which takes a few more requests in each run; a pruned backup that is put back by hand counts only once that object is removed

**How it showed.** In a run with random faults of S3, and then with the request held up on purpose. The first try of a manifest's PUT was held up, its repeat succeeded, and a later run pruned that backup. Then the first try landed.
`restore --backup N` of it failed, and later runs ended with "the backup is finished, but older ones were not all removed". The latest backup restored.

**Cause.** A backup counted as finished if its manifest was there, and nothing recorded that it was pruned. [CM2's rule](cm2-late-removal-takes-its-replacement.md), that no name is put after it has been removed, orders only the requests that a run sends, and not the tries that S3 has yet to carry out.
A PUT that refuses to replace an object doesn't help, since the name is free again. A state or a block that comes back is harmless: no manifest names it, and the next run removes it.
`prune` reads the states of the `--keep` latest backups to learn which blocks they need, and stops before removing anything if it can't read one. That is right for a backup that is merely unreadable, and it can't tell this one from such a backup.

**Fix.** Before it removes anything, and after it has read the backups to keep, a run writes `pruned/N`, with the highest number that it prunes. A manifest up to the highest such mark counts for nothing: restoring refuses it, it takes no place in `--keep`, and the next run removes it.
Marks only rise, so a late `PUT` or a late removal of a lower one changes nothing, and one object is enough. A new backup is numbered above the mark. A place whose every manifest is at or below the mark has been changed by hand, and is refused.
Earlier builds left no marks, so a backup that one of them pruned is covered from the first time that this build prunes there.
The case that first showed it now answers `there is no backup 1 there, only [2]`, and later runs succeed. The manifest itself stays in the bucket until the next run.

**Other ways.** A floor in each manifest would be lost with a damaged manifest, and would give up whole backups when a run is killed before it prunes. A tombstone for each backup would have to stay for good.
Passing over a backup whose states are missing would silently remove the blocks of one that was damaged in another way.
