# K9: With 300 processes on 8 cores, hardly any query was answered

- Status: partly fixed
- Kind: hang
- Test: `TestALargeStarvedFleetRefusesQueriesThatWouldTimeOut`, `TestTurnsAreLimitedOnlyAfterATimeoutAndComeBack` and `TestAStatementThatEndsWithinALeaseSendsNoRenewals` in internal/query, `TestAStarvedNodeNeitherPingsOftenNorTakesSlowPeersForSilent` in internal/query/fanout; expected to fail: `TestWideDeletesThatDoNotFitAreRefusedAndNotLeftToTimeOut` in internal/writer
- Cost: With over 48 query nodes, a query whose coordinator is short of processors takes one more round trip, and may get 429 after others of its tenant have timed out. A starved coordinator takes longer to pass over a paused node: up to 3 s in place of 0.3 s.
- Known issue: When a cluster has far too few processors for its load, as with 300 processes on 8 cores, queries are shed with 429, but writes and above all deletes on datasets with hundreds of partitions run into their clients' timeouts, and the checker's run of that size has not passed. Keep `query_core_wait_ratio` under 3, give datasets no more partitions than they need, and send deletes on wide ones one at a time, with a key.

## How it showed

    check run --seed 106001 --nodes 15,15,20,220,25,5 --shards 1024 --duration 5m --faults kill,pause,empty-disk,old-disk,kill-all

On 8 cores and tmpfs, 56% of reads were answered in the first 20 s, 7% after a minute, and 1 to 2% from the third minute on. Most of the rest timed out, and under a quarter were refused.
Only compactors and retention nodes had been killed by then. The faults are not the cause: the first timeouts come before them.

## Cause

**The load does not fit.** The checker resizes four datasets to as many as 1,024 partitions. A query on one is then a request to nearly all 220 query nodes and 1,024 confirmed reads of logs, and some 25 such queries come each second.
A delete on one is 1,024 records, each replayed by seven nodes. Under `--hurry` the blob nodes also check every copy once a second, and they and the log nodes, which run at a higher priority, took 2.5 to 3.2 of the cores.

Three things turned that into a collapse. A build that counted calls showed, for each second of the collapse, 3,800 reads between query nodes, 5,000 pings and 2,800 renewals of holds.

1. **Nothing shed the load.** A node's gate lowers a tenant's limit to no less than three queries, and each of 220 coordinators had one or two. A tenant counts as swamped after a wait of 3 s, by when these queries had timed out.
2. **Slow statements called every node.** A hold that was over an eighth of a lease old was renewed on all 220 nodes. No statement gets that old in a healthy run, and all do in a slow one.
3. **Slow requests made pings and second tries.** A node that owed a reply was pinged every 50 ms, and hedged against without any ration if a ping took 250 ms. Threads waited 60 to 200 times as long as they ran, so that was usual: 4,052 hedges for 3,318 queries on the nodes sampled.

Compaction was behind too, by about three blocks a shard, but scanning took under a tenth of the query nodes' time.

## Fix

1. In a fleet of over 48 query nodes, one node [keeps each tenant's turns](../internal/query/turns.go), and limits them once one of the queries has timed out on a coordinator that is short of processors. No answer depends on it: if the keeper is dead, silent or of an older build, the query goes ahead.
2. A statement whose timeout is within one lease gets no renewals, since its holds outlast it. Without `--hurry` that covers the default timeout. Statements with longer ones still renew on every node.
3. From a wait for a core of 5, pings are spaced and silence is tolerated in proportion.

## Runs

All were on 8 cores and tmpfs, and had the command above unless their row says otherwise. All but the first and the last had a counter of calls built in. Each is a single run. Other work took up to 2.5 of the cores in the third and some in the fourth.

| Build | Stopped by hand after | Reads answered, at first and at last | Reads timed out, at last | Verdict |
| --- | --: | --- | --: | --- |
| 247c09f | 8 min | 56%, 1% | 82% | None. Never got past the first fault |
| 510b2b9 | 1.5 min | 89%, 8% | 64% | None. The same |
| With 2, and turns for wide queries only, one at a time | 1.7 min | 97%, 10% | 34% | None. Pings still outnumbered reads |
| And 3 | 2 min | 73%, 34% | 14% | None. Two narrow datasets with many queries timed out, so those got turns too |
| All of the fix | 7 min | 73%, 24% | 2% | None. Past the first fault after 52 s. After a kill of all nodes, reads were back at their earlier level within 40 s, but the checker had not yet gone on 3 minutes later |
| The same, on a80f101, with `--duration 1m --faults kill` | 22 min | 83%, 11 to 18% | 3% | **Failed** `fresh` three times, and never reached its audit. Reads were level from the third minute on |

No run ended, so none was judged: they say nothing about whether answers were exact, nor about recovery once the load ends.

## What is left

The share of reads that is answered sinks for some minutes before it levels off. One thing that grows meanwhile is the scrub under `--hurry`, to about a core.

Writes have no limit across the cluster. A third to two thirds of their tries timed out, and in the longest run acknowledgements sank from about 75 a second to 45. Eight wide deletes at once can all time out where one alone would be done.
Ingest nodes would need turns as query nodes have them. That was not tried.

The checker also falls behind at this size by itself: it asks 300 nodes for their counters one after another before it kills them, which took 2.5 minutes, and shows each revoked token to four nodes in turn while it goes on revoking one a second.
