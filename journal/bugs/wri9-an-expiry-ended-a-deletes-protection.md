# WRI9: an expiry ended a delete's protection

- Status: fixed, and for a block that expires whole from cluster version 5
- Kind: deleted data returns
- Found by: a model's outside test of fe104f07
- Test: `TestAnExpiryEndsNoDeletesProtection` in internal/shard, and `TestADeletedDocumentStaysDeletedThoughItHasExpiredSince` in internal/gateway/elastic

**How it showed.** Documents were deleted, and the retention was shortened past them and lengthened again. A resend three seconds after the delete brought them back.

**Cause.** A lookup, a merge and the removal of a whole block each let the expiry outrank the delete.

**Fix.** In all three, a deleted row's mark lasts for the delete's key window. A block that expires whole while a delete waits for it becomes a tombstone that is dated by that delete.

**Cost.** Such a block's other events are also refused as repeats until then, and their sender is told. The block is read once for its marks. A merge searches a partly expired block a second time.
