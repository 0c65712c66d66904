# SS5: A large `_bulk` whose outcome was unknown could get 429, which says that nothing was saved

- Status: fixed
- Kind: false comfort
- Test: `TestAnUnknownOutcomeIsNotToldAsALackOfMemory` in internal/api/elastic
- Cost: None

**How it showed.** In a model's review of [SK2's fix](sk2-bulk-items-refused-for-a-nodes-memory.md), which brought it in, and then with a fake node. Nothing counts twice if the same bytes are sent again, but a sender may regroup its items after a 429.

**Cause.** A large batch borrows the memory for its items' errors, and gives that back if it fails. If other requests had taken the room meanwhile, that refusal replaced the batch's own failure.

**Fix.** A failure that may pass is returned at once. It is the whole request's, so the items need no errors.
