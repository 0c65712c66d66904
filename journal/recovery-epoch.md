# Replays after a rollback: name the epoch

**Problem.** A restore or an accepted loss forgets the keys of acknowledged calls. A replayed delete then takes later events ([CK2](bugs/ck2-repeat-takes-later-events.md)), and a replayed batch brings deleted ones back ([CK5](bugs/ck5-resent-batch-lands-above-its-delete.md)).
ab18a17 told replays by the dates in their keys, and each fix left histories open. On its real processes, with four senders replaying blindly, a deleted user had 15 events after a restore and 18 after a loss, where 5 is right.
The restore also expired an event whose dataset had since been set to `forever`.

**The rule** (024816e). Each rollback draws a random epoch. For a key window of service, a delete or a drop that a shard doesn't recognize must name it, and so must an unknown batch with a row that any delete or drop matches.
Only the replay of an acknowledged request does harm, since one that was never acknowledged may take effect at any time. And a replay's bytes were fixed before the epoch was drawn.

## Options

| Option | What goes wrong | Test, in internal/writer |
| --- | --- | --- |
| Date the keys (ab18a17) | Opaque keys, no keys and clocks that are ahead all pass for new. It also needed a bar on batches, against a drop that raced one | `TestARepeatUnderAnyKeySparesBatchesFromAfterARestore`, `TestALostBatchThatIsSentAgainStaysDeleted` |
| Judge only in the home | The home knows the delete, and another shard has lost its copy | `TestEachShardJudgesAReplayedDelete` |
| Count epochs | Two rollbacks to one state share a number | `TestAReplayCannotNameTheEpochOfASecondRollback` |
| Guard only the deletes that survived | A lost one is repeated, and then its batch | `TestADeleteThatCameSinceGuardsAsWell` |
| Allow deletes until senders resume | A shard that joined later has later events already | `TestALostDeleteIsRefusedBeforeSendersResume` |
| Guard only the datasets that are affected | The rollback may have taken the whole dataset | `TestADatasetThatTheRollbackTookIsGuardedToo` |
| Exempt new tokens | A sender gets one, and then replays | `TestSendersReplayBlindlyAfterARestore` in test/scenario |
| Refuse every unknown batch | It is sound, and simpler. But shippers can't name an epoch, so all would stop for an hour | |

The second to fourth were planted in the finished code, and each failed its test. `TestNoBlindReplayDoesHarm` mixes replays with new calls over 150 random histories of up to two rollbacks.

## Who reads the rows

Log nodes can't read blocks. So the writer searches the block, and its record says how far it had read the shard's deletes, and the version of the settings. The shard voids it if either has moved on.
Without that check, a delete that overtook a batch let it through. A writer learns of the period from its first void record, so at other times a block costs one atomic load, about 4 ns.

During the period, searching a block of 5,000 rows took 0.12 to 0.14 ms for one delete by user, and 0.85 to 1.06 ms for 1,000 (three runs each, on a busy machine). The writer also asks the dataset's shards for their conditions once a second.
While one of them is down, batches without the epoch get 503 in the others too.

Copies of erased conditions would keep the refusals narrow, but a condition names a person, and must leave the disks. So an erased one matches every row. In a small dataset that happens within a minute or so of the delete.

## What the small model had missed

The rule came from an exhaustive model of two shards, two batches and one delete. Building it showed five more cases.

- *A repeat that gets 404.* If the rollback took the dataset, the repeated drop left no trace, and replayed batches came back. We first wrote a step for it into the runbook. Now the home notes such a call (`NoteRemoval`).
- *A delete that survives only in a shard which then leaves the read set.* The home keeps the extent that the rollback found.
- *Periods end apart,* since each shard counts its own service. A delete could pass the home and stop halfway. So the writer names the epoch for the copies of one that the home has taken since the rollback.
- *A try that is held up across the end* could strike after its sender had given up on a 409. It is judged by its arrival.
- *A source's offsets go back too,* so sending a file again is a replay. The Go client names the epoch by itself only under keys that it has just made.

## What is impossible

Both proofs assume what the design does: nothing outside the logs and the backup survives, and an ordinary request need not name an epoch for ever.

1. **A lost delete that nobody repeats.** Take one history in which D is acknowledged after the point that the logs go back to, and one in which D is never sent. The states after the rollback are equal, and so are all later requests. So the answers are equal, and the second history needs D's events.
2. **A replay after the period.** Take one history in which R was acknowledged and lost, and one in which the same bytes are first sent after the period. Again states and requests are equal, and the second must succeed. Any finite period has this end, and a longer one costs shippers more.

A sender that names the epoch in a harmful replay has made a new request, and gets what it asks for, unless its key shows its age. [KN18](bugs/kn18-the-runbook-can-do-harm.md) has that case, and how a replayed delete spares later events.

## Given-up blocks, and retention

Whatever can't be undone now waits for the operator.

ab18a17 kept given-up blocks until an erasure might concern them, and searched them for each delete's rows ([NZ2](bugs/nz2-given-up-blocks-are-collected.md)). One user's delete still destroyed others' events.
That can't be narrowed away: a blob is immutable, so one with rows of A and of B can't both be kept for A and erased for B, short of a rewrite that no record could name.
So they stay until `recover --discard-given-up`, outside `erase_within` like a backup. That reverses [NK1](bugs/nk1-given-up-blocks-outlast-their-erasure.md). That rewrite [was then built](bugs/nz2-given-up-blocks-are-collected.md#erasing-from-them), and [expiry has replaced it](repeats-by-position.md#given-up-blocks-expire).

We meant `status` to fail meanwhile, and made it warn. Its success means that a host may be stopped, and the runbook waits for that while it replaces the lost nodes. A failure would have pushed operators to discard at once.

A restore holds every retention, as a loss in the home already did.

## Stored records

`shard/rollback_v1.go` keeps what old verdicts depend on. Over 20,000 random histories of the old records, with snapshots in between, its verdicts had the same hash as ab18a17's.

## One plan for both kinds of rollback

A restore and a loss each had their own rules for settings, drops, receipts and sources. `rollback/plan` now has them once (00815ef). On 6,000 random cuts of 300 histories, the restored snapshots and the records of a round were the same as before, byte for byte.
The comparison left out what is random or timed, the order of sources within a record, and the extent that a restore notes, which now also covers the home's span.
It caught one mistake: the plan read the sources before a carried drop had cleared them, and so brought them back.

Running a real round over the backup's machines would also remove the restore's own 50 lines for applying a plan. It was not built, since it changes what a restore writes: versions would skip, and a change that the home lacks would be kept.
