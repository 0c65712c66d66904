# AUD5: A request past its life gets 503 although its key is known

- Status: partly fixed: for batches
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestABatchPastItsLifeGetsOnlyItsOwnReceipt` in internal/ingest, and for the rest `TestACallPastItsLifeGetsItsFirstAnswer` (expected to fail)
- Cost: a keyed batch that comes past its life has its key looked up before it gets 503

**How it showed.** A saved batch was repeated under its key with `Shardlog-Waited: 125000`, and got 503 where the manual promised its receipt. Nothing was lost or doubled.

**Cause.** Dating a request refused it before any shard was asked.

**Fix.** Such a batch gets its key's receipt if its content is the same. It never saves anything.

**What remains.** A keyed delete, replacement, drop or `PUT` that is past its life when its node dates it still gets 503, and a fresh repeat gets the first answer. No fix was tried for those: each dates its request in a place of its own, and a repeat may go on to finish the call, which a late one must not.
