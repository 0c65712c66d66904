# LED1: Keys aged while their dataset's home shard was down, so retries counted twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestKeysDoNotAgeWhileAnotherShardOfTheirDatasetIsSilent`, `TestAGiversKeysDoNotAgeWhileTheirTakerIsSilent` and `TestTheKeyOfAHalfDoneRemovalDoesNotAge` in internal/ingest, `TestStoredHistoryOfAStall` in internal/shard
- Cost: twice as many background questions to shards that hold keys, and one to each shard of a spread dataset. While a shard is down, its datasets' keys pile up in their other shards, and stay up to 3 minutes longer than the outage
- Upgrade: the fix takes effect with `upgrade finalize`.
- Format: record 95 (`Stall`), question 240 (`AskSpread`), section 205 in a snapshot and in a key table

## How it showed

Two of five log nodes died, which stopped a dataset's home and left most of its 16 shards serving. Senders retried all through an outage longer than the key window, and no retry got through. Afterwards 24 events counted as 40.

## Cause

Each shard counted [service](../service-and-witnessed-time.md) by itself, but a retry needs the home too, for its route or its claims.
The same mistake aged a giver's keys while their taker was down, the key of a half-done delete or drop, and the claims of ids whose events' shard was down.

## Fix

A dataset's keys age only while all of its shards serve. Each tick, the ingest nodes that look after a home ask its read set, and those that look after another shard ask the home. If one is silent for half a tick, or the home has been told so, a `Stall` takes the last three ticks out of that dataset's service in the shard.
From its first stall a dataset has its own copy of the count, until no key can be older than the last. A home's calls share one such copy.

| Option | Result |
| --- | --- |
| Send no heartbeat while the home is down | Other datasets' batches count as service too. |
| Stop the whole shard's count | One dead shard would pile up every neighbour's keys. |
| Restart the window at each stall | One short silence would double a dataset's keys, and one an hour would keep them for good. |
| Age only by a record that says the others serve | A record each tick in every busy shard. |
| **Take time out by a record that says they don't** | Chosen. It writes nothing while all is well. |

It rests on one of the two nodes that look after a shard reaching it, as heartbeats do.
