# WRI9: an expiry ended a delete's protection

- Status: fixed from cluster version 5
- Kind: deleted data returns
- Found by: a model's outside test of fe104f07
- Test: `TestADeletedDocumentStaysDeletedThoughItHasExpiredSince` and `TestADeletedDocumentStaysDeletedThoughItsWholeBlockHasExpiredSince` in internal/gateway/elastic

**How it showed.** Documents were deleted, and the retention was shortened past them and lengthened again. A resend three seconds after the delete brought them back.

**Cause.** A lookup, a merge and the removal of a whole block each let the expiry outrank the delete.

**Fix.** In a lookup and in a merge, a deleted row's mark lasts for the delete's key window.

A block that expires whole becomes a whole tombstone, if its vector has deleted rows or lacks a delete. That tombstone notes from which position deletes waited for the block, and stands only for their rows. A lookup treats it as a live block that has expired, with those deletes. The stripping applies them, and keeps only the marks of rows that were deleted within the key window. A first fix kept all of the block's marks, and lost events ([ONC4](onc4-a-delete-shut-out-events-that-only-expired.md)).

To leave the block live until a compactor had erased it would have needed no new format. But a lost block or a full disk would then have held up an expiry, which is how operators get out of both.

**Cost.** A merge searches a partly expired block a second time. A retention worker reads and searches each such tombstone once, which in a dataset with a delete every few seconds is nearly every block with marks that expires. Its bytes are freed that much later. The state has a new section, 57. None of this was measured.
