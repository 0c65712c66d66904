# RIP3: After `--end-replays`, the repeat of a delete that its home had kept took later events

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAfterThePeriodADeletesCopiesTakeNoLaterEvents` in internal/writer
- Cost: such a repeat takes one more read of each shard, if its key is older than the end of the period

**How it showed.** A loss took a delete from some shards, the period was ended, and matching events came. The repeat under its old UUIDv7, without the epoch, got 200 and took some of them.

**Cause.** `checkCopies` left a call without an epoch to the shards, which ask for one only during the period.

**Fix.** After the period, it is checked as one that names the epoch is, and gets 409.
