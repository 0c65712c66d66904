# PUB1: A document with an `_id` counted twice if it was spelt another way

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestADocumentCountsOnceHoweverItIsSpelt`, `TestDocumentsWithOtherValuesStayApart` and `TestWhatVersion4StoredIsKnownByItsSpelling` in internal/gateway/elastic
- Cost: about 2.9 µs and 16 bytes of log for each event with an id and an `@timestamp`: see [the design](../one-identity.md)
- Format: the marks of ids, and section 246, from cluster version 5

200 documents were sent twice, with the keys of an object in an array in another order, and `count(*)` was 400. White space, escapes and `1.0` in an array did the same. So did another zone in `@timestamp`, and `"a\/b"` for `"a/b"` or `7` for `"7"` as the `_id`.

**The cause.** An id was a hash of the row as stored, and of the `_id` as written. A block keeps arrays and `@timestamp` as text.

**The fix.** The parser notes which texts are arrays, and `internal/event/identity.go` gives those and the event's time one spelling for the hash. What is stored does not change. A string that looks like an array is still compared as a string. Rows from before version 5 keep their marks, so the earlier hash is checked and sought beside the new one.
