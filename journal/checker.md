# The checker

**Problem.** Each part had its own fault tests, written by its author. Nothing checked the whole from outside, against the contract alone.

**Two oracles.** The benchmark's oracle computes an answer again at the positions that it reports. That covers every aggregate, but it trusts
the positions, gives up once a write's outcome is unknown, and says only "row 3 differs". So half the datasets give each event a bit of its own:
`sum(mask)` and `count(*)` by batch then name the events that were lost, doubled or brought back. Those are also judged by the order of requests in time,
which covers batches without keys and dropped datasets. A planted bug usually trips both, but only the second tells which promise broke.

**Proxies, not a firewall.** Partitions had to work without root. Each node's cluster file gives it its own loopback address for the proxies, which tells
them who is calling. A cut holds bytes back and delivers them on healing, as TCP does. With 300 processes and a proxy on nearly every link, the checker held
10,393 descriptors and the log nodes never found each other on four shared cores. Only the first 12 nodes of a role have proxies now.

**What went wrong with the checker itself.**
- Two of the first 21 planted bugs were not caught. One was no bug: the retention worker has the same guard as the line that was removed. The other
  showed that tokens were tried too rarely to meet a partition. They are now made twice as often and tried on three nodes.
- A slow disk with `--hold 1s` was over before `strace` had delayed a sync. The run failed as invalid, as it should. The injector now waits for the first.
- Waiting for no old events to be left can never end while writers send late ones, unless expiry comes every second. It failed without `--hurry`.
  Under load it now waits only for batches already sent, and for everything once the writers stop, within the same minute.
- Under the race detector on two cores, the short form offered more than the cluster could serve: in one sample 5 of 204 queries were answered. I guessed
  that the compactor's low priority was starving it (1,283 blocks of debt). Without that priority it was no better, 3 of 238. At a quarter of the requests
  it passed, but that only hid the weakness: an overloaded query node answered almost nothing. b2b97ba makes it refuse some queries instead, and e8a6b7c
  gave the test its workload back.

**A wrong guess.** I expected the faults to find lost or doubled events. They found none; see [the results](../docs/internals/testing.md).

## The scrub that was not late

A run of 300 processes on four saturated cores failed `recovers` with "has not scrubbed its disk". Its logs were not kept. My first guess was a scrub that starves,
or that chases new names and never ends a pass.

- **Starving the same cluster did not stop the scrub.** I ran it three times on four cores, with busy loops on them, and read every blob node's count of passes
  about every 10 s. Undisturbed, a node makes one a second. With median acknowledgements of 1 to 10 s it still made one every 1.4 to 4 s, and with 48 busy loops
  about one in 9 s. The check needs two in 120 s. A pass reads pages of names in order, and can only be held up by names that keep coming faster than it reads.
- **The checker's own round of the nodes was still going after 121, 144 and 240 s** in those runs. It asked each node for its status after the last had answered, let a node pass however
  late it was first asked, and only then took the scrub's first count. With no time left, it looked once more and failed.
- Those three runs were starved harder than the original, whose median acknowledgement was 500 ms, and each ended when one node took over 5 s to reply. So I
  reproduced the message itself with 300 fake nodes that answer in 400 ms and scrub every 4 s. The old code failed with it, and the new passes in 8.6 s.

All nodes are now asked at once, against the same two minutes. That is stricter in two ways: no node gets extra time by being late in the list, and a first count
that could not be read is no longer taken for zero. A planted scrub that stops after one pass is caught. What took the processors in that run is still unknown.

## Membership, tenants and overload

**A node that joins has one address for all callers,** in the control log, so the address can't tell the proxy who is calling. Leaving such nodes without a proxy
would have had partitions miss every node of a cluster that has outlived its founders. The proxy finds the process that holds the socket in `/proc` instead, and only once a network fault is in force.

**A second fault comes within 200 ms of a change of members.** At this size a move takes a few seconds at most, so after the usual wait there would be little left to interrupt.

**More that was wrong with the checker.**
- The call that ends a drain named an address that the ingest node's file does not have. From the code, a founder with a proxy was refused, and the error was dropped,
  so in a small cluster ingest, query and spare storage nodes stayed drained for the rest of the run. The call must now succeed, or `recovers` fails.
- Two audits of a rule with `time <= now()` differed by one event, which had been in the future at the first (seed 402). Both answers were exact. Audits now leave that condition out.
- A planted bug, by which a draining blob node never dropped a copy, was not caught. Compaction replaced all that it held, and it was drained after 31 s, which
  breaks no promise. A log node that ignores its drain is planted instead.
- A flood of 64 MiB nodes at 8,000 watched events a second failed `fresh` and `recovers`, and I suspected that they could not come back from overload. Without the flood they
  fell behind too, after 30 s, and a top N of all history's users does not fit in such a node. With 256 MiB, service was back within 0.9 s of each flood.

## Sources, tails, replacements, definitions and searches

**Problem.** The checker used none of these, and most of the worst bugs in d33a325 were there.

They get three tally datasets of their own, so that no earlier seed's workload changes.

- **Searches, derived fields and weights** keep the tally's three columns, so the old judge decides which events an answer must have. Two more columns must then fit one edition of the definitions. Tails share that dataset.
- **Rivals for a source's offsets send different events,** so that an answer shows which one won. Nothing is deleted there, so the last audit settles each try that had no reply.
- **A replacement is not judged as a delete.** That would excuse any loss until its reply, which is when CON2 struck. The version that an answer has decides which batches it owes.

**What went wrong.**
- Three runs at once on four shared cores starved, and had not ended after ten minutes. Run planted bugs one at a time on so few.
- A short run got only one edition of the definitions in, and failed as `valid-run`. Each is now sent until it is acknowledged, and a run goes on for four.
- A planted bug in the index of words could not show, since only blocks of 4,096 rows have one. That index is still not reached.
- A planted bug that missed changes of the weight was caught, but also refused every query while there was none, so the run waited out its limits. It is not kept.

## The last check

**Erasure without `--hurry`.** Seed 660103 failed `erased` after two minutes, which no document promises at that pace. The bound is now the sum of the documented timers, and two minutes
under `--hurry` as before. That seed, with flags of my own choosing, then took 6 min 8 s against 8 min 31 s.

**Deleted events** had no check of erasure at all. My first one could not fail: it deleted at once, while the block was fresh and about to be rewritten anyway, and the planted bug got through. It now waits 12 s.

**Saturation.** I put two runs on each 8-core machine, and two of them never came back to health. In the 15-process one, working ahead was 52% of a query node's processor time in one 4 s profile,
while 36% of its queries had failed. Each node takes up to half the processors for that, whatever else runs there. In the 128 MiB one the time went to collecting garbage and to fetching small blocks again.
I tried two scratch builds on the same seeds and 4 cores, once each, on other machines of the same kind:

| Build | 15 processes | 128 MiB |
| --- | --- | --- |
| As it is | failed `fresh` | saturated, and stopped early |
| No work ahead while the processors are over 90% busy | passed | over a minute between some faults; stopped early |
| That, and compaction never yields | passed | failed `fresh`; stopped early |

The first change looks worth having, and neither is a cure. Neither was measured under the standard load, where it could cost latency just when it matters, so neither is in.

**A wrong guess.** I took the takeover scenario's timeouts for a slower replay. The earlier code replayed no faster on these machines (55 s against 40), and the node had 12% of a core.

## After views, alerts and backups

**New clients are off by default.** Adding them to every run would have changed what each earlier seed does. Exports, dry runs and restored backups are recorded as answers, so they needed no judge of their own.

**Spread scans** begin at 16 million rows, which no run reaches. Lowering that under `--hurry` would have changed the product for the checker's sake, so a build overlay does it.

**Two planted bugs got through,** because the runs don't reach their paths: a shard that leaves its dataset, and a pass that proves too wide. I planted others where the runs do reach, and the paths are listed as not checked.

**A seed is no regression test.** With the sole voter's bug put back, seed 52055780 passed: pledges had changed what the seed does. A scripted test now has that bug planted against it.

**The one wrong result came from the slowest build.** Under the race detector two readings of the log's clock differed by over 250 ms, and the code took an unsteady offset for none at all. So a node that was five hours ahead
evaluated rules by its own clock. No ordinary build showed it. A node now evaluates nothing until it has a prompt reading of stamps that advance, and keeps its last calibration while it can't get another.

**An attack that was made harder did nothing.** With nine events in place of eight, each batch of `unmergeable-blocks` had too many names and was refused. `valid-run` caught that.

## Recipes

These flags of `go run ./test/check` reach what its usual run does not.

| To check | Add |
| --- | --- |
| Clocks | `--faults clock-skew-watched,clock-skew-moves,clock-skew-across-restarts --hold 8s --key-window 60s --duration 0s` |
| Pauses past the key window | `--faults long-pause,pause-with-backlog,pause-at-start --hold 14s --key-window 100s --duration 0s` |
| A hostile tenant | `--attacks all --attack-for 10s --memory 128MiB --faults kill-all --duration 0s --rate 500 --watch-rate 200 --ease 2 --nodes 3,3,2,2,1,1` |
| A starved cluster, on 4 cores | `--nodes 4,5,3,4,3,2 --key-window 80s --memory 128MiB --rate 2000` |
| Views | `--duration 40s --rest 12s --hold 1s --faults kill-sequencer,pause,cut-one-way,empty-disk,kill-all --rate 500 --watch-rate 10000` |
| Clustered and regrouped blocks | `--duration 100s --watch-rate 2000 --require compaction_clustered_blocks_total,compaction_missed_blocks_total` |
| Saved slices | Those of views, with `--duration 100s --faults kill-all,kill,rolling-restart` |

`--require COUNTER:LABEL,…` fails a run that never took a path. For views, require `query_view_events_total` with `served`, `pane_from_cube`, `caught_up`, `pane_repaired`, `pane_rolled_up`, `converted` and `audited`; `query_shortcuts_total` with `pages`, `candidates` and `windows`; and `query_pruning_retries_total`.
For slices, require the first with `slice_served` and `slice_repaired`.
