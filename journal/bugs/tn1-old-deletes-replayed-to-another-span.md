# TN1: An earlier build's deletes replayed to other verdicts

- Status: fixed
- Kind: hang
- Test: `TestStoredHistoryOfAnInheritedSpan` and `TestStoredHistoryOfARenewedSpan` in internal/shard
- Cost: A delete without a key has one more byte in the log, which earlier builds can't read

**How it showed.** In a model's review of [TH1](th1-an-inherited-span-was-forgotten.md)'s fix. It was in no release. The same delete was made without a key every 40 s, and its dataset shrank from four shards to one after the first.
The build before gave those records the spans 4, 4, 1 and 1. Replayed with the fix, they got 4, 4, 4 and 4.

A span is in the verdict, the receipt and the digest of the keys. So after an upgrade, replicas that replay from different snapshots would [disagree](../../docs/internals/log.md#replicas-that-disagree), and a log with no majority for either side takes no records.

**Cause.** The fix changed what an existing record does, where [a new rule needs a new kind or section](../../docs/internals/formats.md#changing-a-stored-format). No stored history had a delete that inherits a span.

**Fix.** Only a delete with section 71 renews the span, and every new one without a key has it. The first test's history was written by the build before.
