# RE1: Many tenants, each within its quotas, together fill a shard's state

- Status: fixed
- Kind: crash
- Test: `TestTenantsTogetherCannotFillAShardWithFieldNames`, `TestTenantsTogetherCannotFillAShardWithDeletes`, `TestTenantsTogetherCannotFillALogNode` and `TestTenantsTogetherCannotFillALogNodeWithKeys` in internal/ingest, `TestTenantsTogetherCannotFillALogNodeWithDefinitions` in internal/alert, `TestTenantsTogetherCannotFillTheLogNodes` in test/alerts, `TestALoneTenantCannotFillALogNode` there (with `SHARDLOG_FULL=1`), `TestGreedyTenantsLeaveRoomForSmallOnes` and `TestALoneTenantsDefinitionsAreHeldToTheNodesBudget` in internal/shard. `TestALoneTenantsKeysAreHeldToTheNodesBudget` there, and `TestALoneTenantCannotFillALogNode` and `TestRememberedCallsAreHeldToTheNodesBudget` in internal/ingest
- Cost: The standard load needs about 1.3 GiB of memory budget on each log node for each 1M events/s, or writes get 429. That is for its 1,500 batches with keys a second, on three log nodes with the default key window of an hour. Once all tenants together fill half of a log node's budget, or 48 MiB of one shard with deletes, the larger ones get 429 under their own limits for keys, fields, deletes, rules and dashboards, and their rules with new alerts become `unknown`. Once their field names in a shard come to 128 MiB, or an eighth of the ingest node's budget, a tenant with over 64 KiB of them there gets 422 for new ones. Each such request asks the log one more question, as does one key in 256. Another tenant's deletes can bring a tenant's erasure forward. A lone tenant gets 429 once its keys are half of a log node's budget, or its text about a tenth
- Upgrade: Before upgrading, give each of three log nodes about 1.3 GiB of budget for each 1M events/s of the standard load, or writes that were saved before get 429. For other loads, allow 260 bytes for each key within the key window that the node holds. More log nodes or a shorter key window lower the need

## How it showed

One shard, and 15 tenants that each sent 80,000 field names of 256 bytes, which is within `field_bytes`. Every batch was saved, in about 15 s.

- With budgets of 4 GiB, a query node that was then restarted answered 503 to a tenant that had one event, 20 s later. The state, about 300 MB, is too large for a checkpoint and for the log's reply that stands in for one. The log nodes went from 0.6 to 2 GiB.
- With budgets of 512 MiB, a log node passed 1 GiB during the last tenant's batches, and was killed by the test.

## Cause

Every quota is a tenant's. The defaults let a dozen tenants pass what a shard's state may be, and nothing looked at the sum.

## Fix

Field names are the quickest way there, and are now bounded over all tenants, in the check that admits new ones. As with quotas, requests that race may overshoot. Tenants with few names are exempt, so that others can't shut them out: it would take 2,000 of those, in one shard, to add 128 MiB.

With the fix, the same run at 512 MiB is refused from the third tenant on, no node passes 445 MiB, and the restarted query node answers.

The rest is bounded by one question, `AskRoom`, which writers put before they add: see [quotas.md](../../docs/operations/quotas.md#all-tenants-together). The machines on a log node count what each tenant has in a common ledger, so the answer covers
all of that node's shards. Deletes also have a bound in each shard, which with that on field names keeps a catalog within a checkpoint. No record, verdict or snapshot has changed, so old logs replay as they did.

One shard, budgets of 512 MiB, and 32 tenants that each tried 300 times, one run each:

| | Refused after | Log nodes' peak | Restarted query node |
| --- | --: | --: | --- |
| Deletes of 32 KB | 1,224 | 254 MiB | answers |
| Dashboards of 120 KiB | 515 | 424 MiB | answers |
| The same on 32 shards | 913 | 401 MiB | answers |

With text counted only twice, or three times, in every shard, the dashboards took a log node to 510 and 514 MiB. A snapshot copies it that often.

## A lone tenant

At first a tenant that was nearly alone on a node was held only by its quotas, and the defaults don't fit 512 MiB. On one shard, 500 dashboards of 127 KiB and 2,000 rules, 100 of them with 900 alerts of 1 KB each, took a log node past its budget.
The test stops at the first reading that is over, which was 514 to 539 MiB. Rules and dashboards must now fit the node's bound whoever else is there. With that load kept up for 150 s, and 55,000 calls, the log nodes' peak was 475 MiB.

That test was an expected failure, and on overloaded cores showed the bug in only 6 of 15 runs. It is now an ordinary one among the full-size runs, and CI has a test of the rule that needs no cores.

Since 28182d68 its keys, field names and deletes must fit too. That refuses its keys at half of the budget, where a node that has nothing else could hold nearly twice as many. A 429 was preferred to a node that dies.

## Remembered calls

A shard [remembers each call](../../docs/internals/time.md#calls-that-are-repeated) on a definition for an hour, and only each tenant's rate bounded that: 47 MB a tenant. The ledger's rule did not fit.
The entries are hashes, so nothing says whose they are, and counting them for nobody would let one tenant's calls refuse the others' keys. Nor may drops and removals be shut out, since they free room.

So the calls have a part of the budget to themselves, and a node that has filled it lowers every tenant's rate, to a call a second and then to one a minute. That slows only the busy tenants, without knowing which they are.
An ingest node asks once in 256 calls (`AskCrowding`, from cluster version 4), and for every call while it has lately found crowding. In the test, four tenants left 19,200 keys on a node of 4 MiB before, and leave under 4,033 now. No real process's memory was measured.

## What the bounds don't cover

- Each tenant may have 64 KiB of each kind on a full node, as the bound counts them, so that none is shut out.
- On a crowded node each tenant may still make a call a minute, which is 8 KiB of remembered keys. Crowding is that of the shard's leader alone.
- Only a shard's leader is asked, and it is taken to have room if it does not answer. It answers for the fullest log node, whether or not that has the shard, as of up to 3 s ago (`TestASequencerHasNoMoreRoomThanItsFullestPeer` in internal/shard, `TestTenantsCannotFillASmallFollower` in test/alerts). Before, a node was protected only through the shards that it led.
