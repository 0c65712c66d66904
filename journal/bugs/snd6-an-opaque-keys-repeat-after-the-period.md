# SND6: After `--end-replays`, a delete's repeat under an opaque key took later events

- Status: fixed. A delete that no shard remembers is [CK2](ck2-repeat-takes-later-events.md)'s
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAfterThePeriodADeleteThatAShardHasKeptTakesNoLaterEvents`, and five more that begin with `TestAfterThePeriodA` and follow it, in internal/writer
- Cost: after a replay period, a delete under such a key takes one more read of the home. For two key windows of service, and at least two hours, it also asks every shard that the dataset lay on, and begins only if all answer
- Upgrade: the fix takes effect with `upgrade finalize`.
- Format: question 234 (`AskFirstTry`), of cluster version 3

**How it showed.** A loss took acknowledged deletes under UUIDv4s from some of their 8 shards. The period was ended, and matching events came. 13 of 16 repeats got 200 and took some of those, though 5 or 6 shards answered with the first try's positions.

**Cause.** `checkLater` dated a call only by its key, so [RIP3](rip3-a-deletes-copies-were-unchecked-after-the-period.md)'s fix passed over a key that tells no age.

**Fix.** After the period, such a delete is dated by the receipts that shards have had since before the rollback. A receipt's window starts a fixed time after the try's arrival. The delete is then checked as one under a UUIDv7 of that time is: it is finished if it surely takes no later event ([RET2](ret2-a-repeat-was-refused-for-earlier-events.md)), and otherwise gets 409.

A salvage renews its receipts, so those give no date, and any match is refused. A copy counts only if the home lost its origin, since a key that the home has forgotten is free again. During the period nothing changes: the call must name the epoch.

**Rejected.** To date it by the rollback misses the events of shards that joined between the delete and the loss. To give it no date at all refuses the repeat that only finishes the job.
