# HLD3: A Loki or OTLP repeat waited for a shard that its dataset had left, so deleted events returned

- Status: fixed: within the bounds that remain of [PRB1](prb1-healthy-indexes-aged-in-anothers-outage.md)
- Kind: deleted data returns
- Found by: a model's outside test
- Test: `TestARepeatKeepsItsKeyWhileAShardThatItsDatasetHasLeftIsSilent` in internal/api/elastic
- Cost: a 503 from Loki or OTLP takes two more reads of the log, and comes up to 2 s later while a shard is silent
- Upgrade: the fix takes effect with `upgrade finalize`.

**How it showed.** Requests were saved in 16 partitions, and their replies were lost. Their events were deleted, and the dataset shrank to one shard. Two of five log nodes were then down for two key windows. The retries got 503, and afterwards 25 of 64 deleted events were back.

**Cause.** A repeat asks the shard that saved it what has been removed since. That shard was down, and no longer in the read set, so the home aged the key. Only `_bulk` kept its key after a 503.

**Fix.** That rule is now `Intake.ExpectRetry`, for all three protocols. Alone it does not help: `ProlongKey` asked the same silent shard for its room, and used up its time there. It now asks the shard that has the key.
