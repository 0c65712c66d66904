# SS4: A `_bulk` got 413 while another try went on to save it, so its halves would count twice

- Status: fixed
- Kind: wrong answer
- Test: `TestARequestThatIsTooLargeVoidsTheTryThatIsUnderWay` in internal/api/elastic
- Cost: A 413 for a batch writes one record for each of the request's indexes, which count against the 16,384 of [SL3](sl3-refusals-took-unbounded-keys.md). A resend within about a second may get 503

**How it showed.** In a model's review of [SK2's fix](sk2-bulk-items-refused-for-a-nodes-memory.md), and then on fake logs. One try was held up on a node that had the memory for it. Its repeat got 413 from one that had not, and the first then saved every item.

**Cause.** A refusal by a quota voids the tries that are under way ([CM3](cm3-repeat-saves-refused-items.md)). One for a batch's size only looked whether they had saved anything yet.

**Fix.** It voids them in each index first, and then looks.

This takes ingest nodes with unequal budgets. A node that can't even read or split a request is [TD1](td1-small-node-refused-a-saved-bulk.md).
