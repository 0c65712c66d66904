# WRI9: an expiry ended a delete's protection

- Status: open for a block that expires whole before the delete is erased, and otherwise fixed
- Kind: deleted data returns
- Found by: a model's outside test of fe104f07
- Test: `TestADeletedDocumentStaysDeletedThoughItHasExpiredSince` and, expected to fail, `TestADeletedDocumentStaysDeletedThoughItsWholeBlockHasExpiredSince` in internal/gateway/elastic

**How it showed.** Documents were deleted, and the retention was shortened past them and lengthened again. A resend three seconds after the delete brought them back.

**Cause.** A lookup, a merge and the removal of a whole block each let the expiry outrank the delete.

**Fix.** In a lookup and in a merge, a deleted row's mark lasts for the delete's key window.

**What is left.** A block that expires whole before the delete has been erased from it leaves no tombstone. The fix for that lost events, and was taken back: see [ONC4](onc4-a-delete-shut-out-events-that-only-expired.md), which has a design to try next.

**Cost.** A merge searches a partly expired block a second time.
