# CN1: A PUT that S3 carries out late brings back the manifest of a pruned backup

- Status: open
- Kind: false comfort
- Test: `TestALatePutBringsBackNoPrunedBackup` in internal/backup is expected to fail
- Cost: None
- Known issue: If S3 carries out a try of a manifest's `PUT` after that backup was pruned, the backup is there again and can't be restored. Runs whose `--keep` covers it, as after `--keep` was raised, finish their own backup, but exit 1 and prune nothing, so deleted events stay in the backups for longer. The other backups are sound. The first run whose `--keep` leaves it out removes it. That comes by itself as newer backups are made; lowering `--keep` further than needed also removes good ones.

**How it showed.** In a run with random faults of S3, and then with the request held up on purpose. The first try of a manifest's PUT was held up, its repeat succeeded, and a later run pruned that backup. Then the first try landed.
`restore --backup N` of it failed, and later runs ended with "the backup is finished, but older ones were not all removed". The latest backup restored.

**Cause.** A backup counts as finished if its manifest is there, and nothing records that it was pruned. [CM2's rule](bug-cm2-late-removal-takes-its-replacement.md), that no name is put after it has been removed, orders only the requests that a run sends, and not the tries that S3 has yet to carry out.
A PUT that refuses to replace an object doesn't help, since the name is free again. A state or a block that comes back is harmless: no manifest names it, and the next run removes it.
`prune` reads the states of the `--keep` latest backups to learn which blocks they need, and stops before removing anything if it can't read one. That is right for a backup that is merely unreadable, and it can't tell this one from such a backup.

**What is left to try.** No fix has been tried, since a mistake in pruning loses backups and there was no time left to have one reviewed.

1. Record a floor. Each manifest names the lowest number that its run keeps, never lower than the previous manifest's floor. Restoring refuses a number below the latest manifest's floor as pruned, and pruning removes it without counting it towards `--keep`. The floor is written before anything is removed, so this closes both symptoms. It is a new field, which earlier builds refuse. It needs tests with a damaged latest manifest, an incomplete listing, a run that was paused past its lease, and a run that was killed before it pruned, whose floor would give up backups that are still whole.
2. Put a tombstone, under a name of its own, before removing a manifest, and pass over each manifest that has one. Manifests keep their format, but earlier builds would ignore tombstones, and these must stay for good, since nothing bounds how late a try lands.
3. Have `prune` pass over a backup whose states are all missing. This is the smallest change, but only mends the exit status: the backup is offered until the next run. It would also silently remove the blocks of a backup whose states were lost in some other way, so it must never act on other errors, and should say what it did.
