# Coming back from starvation

**Problem.** With 15 or 21 processes on 4 cores, compaction fell 3,500 blocks behind and stayed there, and half of the queries failed with no fault in force ([checker.md](checker.md#the-last-check)).

All figures are single runs of the checker's seed 52022 (21 processes of 128 MiB), each on a 4-core virtual machine of its own.

| Build | Blocks waiting for compaction | Cores of query nodes; of compactors | |
| --- | --: | --: | --- |
| bc6673b | 3,250 | 2.6; 0.17 | stopped after 10 minutes |
| With priorities, admission by the wait for a core, and caches that follow the heap | 2,100 after 2 minutes, then 3,300 | 2.7; 0.14 | stopped after 7 |
| And merging while erasure is behind | 300 after 80 s | 2.0; 0.21 | failed `recovers` by a bug of that change, since mended |
| And views, in place of results by block | 600 to 700 | 1.8 to 2.1; 0.3 | 70 to 90 s between many faults; stopped after 17 minutes |
| And the changes under Admission (1f400eb) | not read | not read | no progress after 14 minutes; stopped after 20 |

On 4 cores of a shared machine, a43542f failed `recovers` after 6 minutes. So this run still fails, but no longer by compaction: the query nodes answered about 20 of 100 queries a second, and
over half of their time went on collecting garbage in the one profile that I took of an earlier build. Seed 52021, with 15 processes, passed on each of three builds from the second row on.

**The wrong guess** was everyone's: that the compactor lost the contest for processors. Putting it ahead of the queries changed nothing. Its goroutines showed why: with 3,300 blocks waiting, it was running three jobs of the 64 that it may.

A block that was due for erasure was left out of merges, and erasure is background work: two jobs at a time, a block at a time, always yielding. Under a steady stream of deletes, a compactor that is a little behind finds
*every* block due. Then nothing is merged, the blocks multiply, and each pass takes longer than the last. Each job also began again with the same first blocks, so the later ones gathered deletes without end.
Now a merge that is due keeps its blocks, since it erases too, and erasure begins with the block that has waited longest. Only in a dataset whose jobs fail does erasure still go first, so that one bad block can't shield a whole merge's.

## One order of priority

Real-time classes and control groups need root, and a priority for goroutines needs a patched runtime. Any user may make a process nicer, though never less nice again. So the log and the blob service stay
where they were started, query nodes step back by 2, and ingest and retention by 4. A compactor's merges each get a thread that ends with them, and step back by 8 when on time, down to 0 when 10 s late.

## Admission

The use of the processors says little: a machine at 100% may have one thread waiting or forty. The kernel counts each thread's time in the run queue (`/proc/self/task/*/schedstat`), which needs no rights
and is right in a container too. That time over the time on a core was about 2 to 8 with 15 processes on 4 cores, and 13 with 21. A query node closes slots as it rises: from 1 those for optional work, from 1.5 those for long scans, and from 3 those for short
queries. Each class always keeps one. Time in the kernel's queue is not charged to a query, or every query on a starved machine would pass for a long one.

Healthy hosts that are half busy show 1 to 2, so refusals begin only at 3. A tenant whose queries time out then has its concurrency halved, apart from its alert rules, since a query that times out has used the node for nothing.

With views came a second trap. Their steps run as the tenant's jobs and have no timeout, so one that had waited 3 s made the tenant count as swamped. Three tenants had nearly all of their queries refused, until their views expired. Steps no longer count for that.

## Views that do not pay

With 128 MiB and cores short, a query node spent half of its time collecting garbage, and much of the rest on hundreds of views. The checker asks many queries only a few times, and each of those views was built,
advanced and repaired for 75 s, and built again at each takeover. Meanwhile queries that could have scanned in milliseconds waited for those steps until half of their timeout was gone.
A node that is short of processors or memory now [keeps only the views that pay](../docs/internals/queries.md#views), does not wait for steps over small windows, and lets views give up all but a sixteenth of their memory.

With `--seed 73022 --nodes 4,5,3,4,3,2 --rate 2000 --key-window 60s --memory 128MiB --doom blobs-damaged` on 8 cores, 88% of reads were then answered (964f406), against 60%. That build also has other changes to memory.
With only this one, and `--nodes 5,5,3,4,2,2` at the default rate, the share went from 82% (812984f) to 89%. Those are single runs.

A query also used to stop waiting for a step after 50 ms, however little the step had to do, so a starved machine did the work twice. It now stops only if the steps have over four million rows' work, or are queued behind others.
That uncovered a query that no step could ever serve, since its shard had been loaded again, and that kept asking for advances. It now asks for four.

## In the benchmark

Single runs at 400,000 events/s on 6 cores, of which 2.6 were busy: **well under the 80% that the goal asks for**, and with thin windows. The first rows are of a build shortly before 1f400eb, and the last two of that commit.

| | Result |
| --- | --- |
| A monstrous query | The others' p99: alerts 19 to 20 ms, panels 55 to 44 |
| A 50-fold burst | Alerts 19 to 16 ms, panels 55 to 100 |
| A query, blob or log node killed | Back in 6, 0 and 0 s |
| Twice the events for 30 s | Nothing was refused, so this was no overload |
| An ingest node or the compactor killed | Back in 0 s |
| A minute on 2 of the 6 cores | Alerts back in 6 s, and **panels in 26 s**: 20 s afterwards their p99 was 1.2 s once more |

## Growing to 8,192 partitions

A retention worker runs 256 chores at once and drops the rest, to be found again at its next look. But a resize was decided once for each window of load, and 8,192 shards' checkpoints kept every place filled.
So autoscaling could stall for minutes. Resizing now has places of its own.

## Both seeds pass

With [small budgets kept](small-budgets.md) and with views that give way, seed 52022 passed on 4 cores in both of two runs (ec09054, and about fb37e9a), with 88% of reads answered and service back within 5.5 s of each fault in the first.
Seed 52021 passed in one run (2632aa6). I did not measure the two changes apart. The runs above used flags that I had reconstructed, and may have had twice the rate.

## The batches that come back

At 400,000 events/s on 4 cores, a minute on one of them took 15 and 16 s to recover from. I expected views to be rebuilding. They were not: the slow queries came 6 to 15 s after the cores returned, when refused batches had raised ingest
to twice its rate and the machine was full. One run each:

| Ingest is nicer by | Back after | What was late |
| --: | --: | --- |
| 4 | 16 s | Alerts and panels, by up to 3.8 s |
| 4 | 15 s | Panels, at 440 ms |
| 8 | 1 s | Nothing |
| 8 | 19 s | Acknowledgements, with a p99 of 810 ms. Queries were back at once |

The backlog takes that long to save whoever waits for it, so the priority stays at 4. A later run at that priority took 39 s, for [another cause](runs/benchmarks.md#faults-noisy-tenants-and-overload). Not tried: asking refused batches back sooner, so that more of them are in before the ten seconds end, or later, so that they never fill the machine.
