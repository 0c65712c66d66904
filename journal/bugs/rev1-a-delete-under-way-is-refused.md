# REV1: after a restore, the repeat of a delete that was under way got 409

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a delete that never had a reply gets 409 under its key
- Kind: broken promise
- Found by: a model's review of changed tests
- Test: `TestARepeatFinishesADeleteThatWasUnderWayInTheBackup` in internal/dataset

**Settled.** A delete that had a reply is finished by its positions, whatever the backup has of it. See [Repeats by position](../repeats-by-position.md).

**The limit.** A delete that never had a reply gets 409 under its key, and changes nothing. Its sender was told that the outcome is unknown, and is now told to use a new key, so it has been told the truth. The two histories at the end of this page show that no node can do better if the backup has no trace of the delete. If it has one, the refusal is a choice.

The rest of this page is from before that.

**How it showed.** Row 118 promises that a repeat under its key finishes such a delete. Since the fix of KN18, one under a UUIDv7 got 409 once later batches matched, and was asked for the time of a first answer that it may never have had.

**Cause.** A UUIDv7 alone does not prove that a delete came before the restore, so it was refused. But a receipt in the backup does.

**Fix.** Where it would be refused, a delete that some shard has had since before the restore spares the epoch's blocks, as with `acknowledged`. That too works only in the replay period, since later blocks carry no epoch.

**Why the rest can't be fixed.** A key is made, the cluster is restored, a batch that matches is acknowledged, and a delete under that key arrives, which no shard knows.

1. It had been acknowledged, after the backup. It must spare the batch.
2. It has never been sent, and its key waited in a queue or came from a slow clock. It must take the batch.

State and request are equal, so it is refused. One that was under way, and reached no shard's backup, looks the same. The refusal now tells its sender to use a new key.
