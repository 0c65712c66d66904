# RES1: After a rollback, a batch that survived got 409, and the manual's next step counted it twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestABatchThatSurvivedARollbackIsNotToldToComeAgain` in internal/gateway/elastic
- Cost: as for [WRI5](wri5-a-stored-batch-was-refused-at-a-quota.md)

A batch was in the backup, its key was past the window, and one of its events had been deleted. Its replay got `epoch_required`. The manual then says to send it without the deleted events, which gives it another mark, and 90 events became 180.

**The cause.** Once an ingest node had a screen for the dataset, it refused the batch itself, before the shard could judge its key or call for a lookup.

**The fix** is that of WRI5. The batch is a duplicate if its mark is found, and `key_expired` if it has a UUIDv7 that is older than the window.
