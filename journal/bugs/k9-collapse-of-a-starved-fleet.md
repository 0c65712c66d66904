# K9: With 300 processes on 8 cores, hardly any query was answered

- Status: partly fixed
- Kind: hang
- Test: `TestALargeStarvedFleetRefusesQueriesThatWouldTimeOut`, `TestTurnsAreLimitedOnlyAfterATimeoutAndComeBack` and `TestAStatementThatEndsWithinALeaseSendsNoRenewals` in internal/query, `TestAStarvedNodeNeitherPingsOftenNorTakesSlowPeersForSilent` in internal/query/fanout, `TestWideDeletesThatDoNotFitAreRefusedAndNotLeftToTimeOut` and `TestAWideDeleteThatComesAloneIsNotRefusedForSilentShards` in internal/writer, `TestAHurriedScrubDoesNotReadMoreAsCopiesPileUp` in internal/blob/blobserver, `TestBatchesThatDoNotFitAFleetAreRefusedAndNotLeftToTimeOut`, `TestALastingOverloadIsShedAndThenForgotten` and `TestNoBatchIsRefusedWhereThatWouldNotHelp` in internal/ingest, with `TestAnOverloadThatIsSpreadOverManyNodesIsShed` there. `TestBatchesThatDoNotFitStarvedNodesAreRefusedToo` there is expected to fail
- Cost: With over 48 query nodes, a query whose coordinator is short of processors takes one more round trip, and may get 429 after others of its tenant have timed out. A starved coordinator takes longer to pass over a paused node: up to 3 s in place of 0.3 s. A delete on 64 or more shards, most of which are slow or down, gets 429 if another has just begun; its record then has a new section (39), which earlier builds cannot read. With `--hurry`, a blob node with over 1,000 copies finds damage up to 14 s later. While storage is slow and a third of a tenant's senders give up, its other batches may get 429. If the cause is not the load, that lasts until a minute or two after the last such sender.
- Known issue: When a cluster has far too few processors for its load, as with 300 processes on 8 cores, three queries in four are shed with 429, and a third or more of the tries to write, delete or repartition run into their clients' timeouts. The checker's run of that size fails for those reasons, and sometimes takes over two minutes to recover from a fault, though every answer was exact and the cluster caught up within seconds once the load ended. Keep `query_core_wait_ratio` under 3, give datasets no more partitions than they need, and send writes and deletes with keys.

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

1. In a fleet of over 48 query nodes, one node keeps each tenant's turns (`internal/query/turns.go`), and limits them once one of the queries has timed out on a coordinator that is short of processors. No answer depends on it: if the keeper is dead, silent or of an older build, the query goes ahead.
2. A statement whose timeout is within one lease gets no renewals, since its holds outlast it. Without `--hurry` that covers the default timeout. Statements with longer ones still renew on every node.
3. From a wait for a core of 5, pings are spaced and silence is tolerated in proportion.
4. A wide delete, most of whose shards did not say within a second what they hold, asks the home shard to take it only if no other delete of the dataset has got in since it began. The rest get 429 and have changed nothing. The log decides, so it holds across ingest nodes: a random wait and a second look, tried first, let two through once in 100 tries.
5. The pause between scrubs grows by 1 ms for each copy, up to 15 s.
6. Starved writers no longer take healthy storage nodes for silent so soon ([RF1](rf1-starved-nodes-gave-healthy-peers-up.md)).
7. Each ingest node keeps a congestion window (`internal/ingest/congestion.go`) for a tenant whose batches are saved ever more slowly while their senders give up. In a simulated overload of two to four times, about nine tenths of what fits is then
   acknowledged in time, where none was. It takes two or three of the senders' timeouts to set in. With 60 nodes and senders that wait for the node's own 15 s, 8 to 20% of batches still timed out over the following two minutes.
   **This does not help the run above**: see "What is left".

The checker could not end such a run. It now asks nodes for their counters, and shows them revoked tokens, side by side. After a failure to recover it ends the load, waits for the keyed requests and audits, so that answers are judged. No limit of a promise, workload or seed changed.

## Runs

All were on 8 cores and tmpfs, and had the command above unless their row says otherwise. All but the first and the last had a counter of calls built in. Each is a single run. Other work took up to 2.5 of the cores in the third and some in the fourth.

| Build | Stopped after | Reads answered, at first and at last | Reads timed out, at last | Verdict |
| --- | --: | --- | --: | --- |
| 247c09f | 8 min | 56%, 1% | 82% | None. Never got past the first fault |
| 510b2b9 | 1.5 min | 89%, 8% | 64% | None. The same |
| With 2, and turns for wide queries only, one at a time | 1.7 min | 97%, 10% | 34% | None. Pings still outnumbered reads |
| And 3 | 2 min | 73%, 34% | 14% | None. Two narrow datasets with many queries timed out, so those got turns too |
| All of the fix | 7 min | 73%, 24% | 2% | None. Past the first fault after 52 s. After a kill of all nodes, reads were back at their earlier level within 40 s, but the checker had not yet gone on 3 minutes later |
| The same, on a80f101, with `--duration 1m --faults kill` | 22 min | 83%, 11 to 18% | 3% | **Failed** `fresh` three times, and never reached its audit. Reads were level from the third minute on |

None of those ended, so none was judged. These had the checker that keeps up, and again the command above:

| Build | Took | Answers compared | After the load ended | Verdict |
| --- | --: | --- | --- | --- |
| c1f1f1e, so without 4 to 6 | 6 min | 9,009, all exact | Keyed requests were through in 15 s, and the audit passed | **Failed** `recovers`: a blob node was not in sync 2 minutes after `old-disk`, so `pause` was never reached. Failed `valid-run`: 27% of reads, 14% of those in several scans and 29% of changes of settings succeeded. Compilers and tests shared the cores at times |
| ae3e8b6 with 4 to 6 | 11 min | 14,159, all exact | Through in 7 s. Both audits, expiry and erasure passed | Recovered from all nine faults, within 72 s. **Failed** `tokens` once (below), `fresh` twice, and `valid-run`: 25%, 19% and 26%. Of about 3,000 tries to delete, 2% got the new 429 and about half timed out |
| 8a315d3 with 4 to 6, and short turns of the scheduler for ingest nodes | Stopped after 3 min | None | | None. Writes timed out more often, not less, so that change was dropped |

The documents' own recipe for 300 processes had been eased after a failure, and is restored: `--nodes 9,9,60,150,40,32 --shards 64 --rate 1500`, without `--ease`, and with `--alike` for proxies on every link and one priority for all.
It ran twice on f12d92f, on the same 8 cores, and neither time for its 30 minutes:

| Further flags | Took | Verdict |
| --- | --: | --- |
| `--alike --duration 1m --faults cut-minority,kill-all,pause` | Stopped after 1 min | None. The checker's proxies used up its hard limit of 20,000 open files |
| `--duration 0s`, which is every kind of fault once. Without `--alike`, so partitions missed most nodes | 17 min | **Passed:** 2,611,726 events, 40,221 answers, 40% of reads served. Recovered from every fault within 39 s |

Later runs, with the command above, are in [the results](../runs/fault-checks.md#full-size-runs-from-f18f650-on). All failed. The same build saved a fifth fewer batches when the rest of the machine was busier, so single runs say little about a change.

## Tried and left out

- **Windows on starved nodes too,** at first. Half as many batches were saved as in the run before, no fewer timed out, and the run failed `recovers`. The ingest nodes get a fixed 0.3 to 0.4 cores, the checker's clients come back within a second whatever
  `Retry-After` says, and many requests time out before they reach the window, while their tokens are checked. Since `valid-run` counts tries, quick refusals also lower the share that it measures.
- **Leaving a wide change to the node that began it,** which goes on if its client hangs up, while later calls wait 40 polls before they help. In a simulation each shard was then written once. No gain showed with real processes.
- **One wide delete in 10 s on a starved node,** judged by the home shard's last pending delete. It seldom applied, and as many deletes timed out.

## What is left

**The load still does not fit.** Query nodes take over 3 of the cores and log nodes 2. The 20 ingest nodes, which have the lowest priority, get 0.4 together and stall for up to 2 s at a time.

**Starved ingest nodes shed too late.** About 75 a second are acknowledged, which stays level, but a third or more of the tries time out where they should be refused.
They now keep windows like any other, which [made no difference](../admission.md#k9) in a run of a quarter of the size: about half of the tries timed out either way.
Fix 4 sheds only deletes that begin together, and no repeat of one that has got in. So it hardly changed how many time out here.

**A revoked token.** One ingest node took one, at least 5 s after its revocation and 55 s after the last fault. It was stalling, and had logged 12 s earlier that it could not read the control log.
That is [RQ1](rq1-a-stalled-node-honoured-a-revoked-token.md), which has since been partly fixed.

**Repeated work that remains.** Every node that helps to finish a change of width writes to all of its shards again. Each repeat of a wide delete asks all of its shards again, and mostly times out before it has the answers.
Such calls to many shards, with the surveys for quotas, are most of an ingest node's goroutines and about a third of its processor time. No one of them is over a tenth.

The run was not repeated after the fixes of [CHK9](chk9-the-burst-broke-freshness.md) and [KN31](kn31-a-slow-fleet-multiplied-a-wide-query.md), which bound repeated pins, reads of logs and hedges.
