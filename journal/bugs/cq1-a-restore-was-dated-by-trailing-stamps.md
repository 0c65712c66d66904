# CQ1: A restore was dated by stamps that trail, so the repeats of lost deletes and drops took later events

- Status: fixed, in code that [epochs and collection holds](../recovery-epoch.md) have since replaced, along with some of these tests
- Kind: lost data
- Test: `TestALostDeletesRepeatIsRefusedWhileStampsTrail` in test/backup, `TestALossIsDatedByTheAgreedTime` in internal/writer
- Cost: A cluster file that is planned for a restore has `restores.planned`, which earlier builds refuse. If the clock of the machine that plans or restores is ahead, new deletes and drops under UUIDv7 keys are refused for that long, in datasets that have taken a batch since. Shards are reconciled after an accepted loss only once the log nodes agree on the time, which writes need too

**How it showed.** In the check from outside. Drops under UUIDv7 keys were made after a backup, and repeated after its restore. They took acknowledged batches in 39 of 60 datasets, although [CK2's fix](ck2-repeat-takes-later-events.md) is meant to refuse them.

**Cause.** A key from before the restore may be that of a lost call, and each shard took the time of the restore from its first stamp. But stamps go on from the backup's last, and doubt a leap of over 5 s for up to 10 minutes.
So the restore was dated to about the time of the backup, and every later key passed for new. The tests ran on fake logs, whose stamps don't trail.

**Fix.** The restore writes its time into every shard's state. On several hosts, which must all write the same, that is the time at which `plan --from` ran. No record is judged differently, and clusters that were restored earlier keep their dates.

An accepted loss is dated by the agreed time, but a node that had yet to learn that went by the last stamp. That was found by reading. It now waits for the agreed time.

A call that the old cluster answers after that time is still taken for new, like one from a clock that is ahead. That is among CK2's known issues. To date the restore by the new cluster's first batch instead would refuse new deletes that race that batch, however much later it comes.
