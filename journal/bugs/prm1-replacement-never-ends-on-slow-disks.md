# PRM1: On slow log disks, a replacement of a dataset with several partitions never ended

- Status: fixed
- Kind: hang
- Found by: a model's outside test, after the fix of CON2 (eb7df96a). No release has it
- Test: `TestAReplacementEndsBesideBatchesWhateverIsSlow`, `TestASlowReplacementsFenceIsLiftedIfItsNodeDies`, `TestAReplacementThatIsStuckEndsAtItsDeadline` and `TestAHelperLeavesALaterFenceAlone` in internal/writer
- Cost: where an append takes over about 0.75 s, a replacement takes one more, and if its node dies batches wait for six such appends, a minute at most. Where one takes over about 3 s, a batch that waits for the swap can get 503 and must be sent again
- Format: section 143 wherever settings are, at cluster version 3

**How it showed.** With fsyncs of 1.2 s or more, every try of `PUT …/events` got 503 after 15 s, while batches and changes of settings succeeded.

**Causes.** There were three, and one slow shard or a slow network sets them off too.

1. Others lifted a fence after a fixed 3 s, and its node needs three more appends in a row.
2. Whoever lifted a fence went on until it found none, and so lifted the next one at once.
3. A try had 15 s for all of its appends. It then lifted its own fence, so the next try began from nothing.

**Fix.**

1. A fence names its lease: the time of six of its call's slowest appends, and at least as long as the call's last fence was in vain. If the fence's own append shows that the log is slow, it is renewed at once.
2. A helper lifts only the version of the fence that it has waited for.
3. A replacement outlasts its deadline while its appends keep being answered, within the two minutes that a request lives. One that is stuck still ends on time.

A shard other than the home whose appends alone take over 15 s counts as down, and the replacement gets 503.

The script held at 1.2, 1.5, 2.5 (twice) and 3 s, with eight clusters on four cores. The build before failed at 2.5 s beside them. One run of each build did not get as far as the replacement.

**Other ways,** argued and not built:

- The helper times the log itself. That needs no format, but it can't see that only the replacing node's link is slow, nor tell a slow shard from one that is down.
- A try leaves its fence for the next. Batches would then wait for a sender that may never come back.
