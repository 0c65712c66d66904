# DES1, DES2: A delete's steps had timeouts of their own

- Status: fixed
- Kind: refusal of ordinary use
- Found by: a model's outside review
- Test: `TestADryRunSpendsItsCallersTime` in internal/query, `TestEveryStepOfADeleteHasItsCallersDeadline` in internal/api, and `TestATryOutlastsItsDeletesTimeout` in client
- Cost: a delete whose checks take all of its time now fails after 30 s, where it failed after 20

**How it showed.** A dry run with a timeout of 60 s got 503 after a stall of 1 s (DES1). One with 120 s got 503 after 20 s, if its checks needed a long scan (DES2). DES2 also failed CI once.

**Cause.** A ping of 1 s was the only try that a query node got. The checks had a fixed 20 s, the checks afterwards 25 s, and the ingest node gave the whole 30 s.

**Fix.** The call has one deadline, from its `timeout`, which a real delete now takes too. All four constants are gone. Silence has another node pinged beside the first, and only the failure of every node ends a count early.

**What stays.** A delete must reach its shards within the life of a call, which is at most 2 minutes, so that a late try can't strike after its repeat.

**Three gaps in the first fix,** which a model's outside test found. The pool of connections gives up on a silent node after 4 s, and that ended the count (CLI4). A node is now pinged again until it answers, refuses the connection, or the time is up. And the Go client gave a delete without a timeout only the 15 s of a try (CLI3). And `shardlog delete --timeout` sent a timeout that fe104f07's nodes refuse (OPE6). It now sends one only after a count of over 10 s, and `TestUpgradesFromTheLastReleaseAndBack` runs it against them.

**The same elsewhere.** The other calls that take a caller's timeout are queries, which already had one deadline. The fixed timeouts of writes and of changes to datasets bound calls that take none.

**Two tests changed.** `TestDeletesAreExactForLongValuesAndObjects` and the contract tests' `remove` now give a delete the harness's patience. They inject no fault and assert nothing about time. The wasted scan that the first once showed is counted by [CI17](ci17-a-pattern-for-the-end-read-all.md)'s unit test.
