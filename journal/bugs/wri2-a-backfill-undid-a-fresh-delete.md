# WRI2: events without ids came back right after their delete

- Status: fixed for events that have an id or a time
- Kind: deleted data returns
- Found by: a model's outside test of fe104f07
- Test: `TestARequestWithoutIDsStaysDeletedForAKeyWindow` and `TestADeletedDocumentWithoutATimeStaysDeletedHoweverLongAgoItWasSaved` in internal/gateway/elastic, and `TestStoredHistoryOfRepeatedEvents` in internal/shard

**How it showed.** A request of Loki, `_bulk` or OTLP had been saved over a key window ago. Its events were deleted, and the same request brought all of them back a moment later. So did documents with ids and no times.

**Cause.** The lookup for a batch's mark counted only visible rows, and only blocks with ids left tombstones. A document without a time got no lookup once its claim had had its window.

**Fix.** Every mark stands for its event until a key window after the delete, so every block with marks leaves a tombstone. `finalize` flags the blocks that earlier releases stored, since those did not say whether they have marks. The first fix had missed them, as two outside tests showed (OPE5 and COR4). For a key window after a removal, ids without times are looked for among the rows that it took.

**What is left.** A request with neither ids nor times is new once its own key window has ended, also just after a delete. That is [NT1](nt1-held-up-outside.md)'s case. A shard that is down during `finalize` does not flag its older blocks until `finalize` is run again.

**Cost.** A block of keyed batches that a delete removes unread is now read once for its marks, at about a byte a row, and its tombstone takes 16 bytes a batch. For a key window after a removal, each batch of documents without times takes a lookup in the blocks that have deleted rows. Neither was measured.
