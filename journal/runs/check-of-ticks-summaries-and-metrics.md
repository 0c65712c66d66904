# The check of ticks, summaries and metrics

A model that wrote none of the code made this check, for issue 78. It used a rig of its own, which shares no code with test/check and is not in the repository.

**It found no loss, no double count and no wrong answer.** It also missed two wrong answers that were in builds which it ran, and that others fixed. [What it missed](#what-it-missed) has them.

## The promises

Numbers are those of [the list](../../docs/promise-list.md).

| Path | Promise | How the record was checked |
| --- | --- | --- |
| Ticks and routes | An acknowledged batch is saved whole and once (1, 4, 5) | Each answer is computed again from the batches at or below its positions |
| Overload | A 4xx changed nothing (9) | A batch whose first try got 429 is never sent again, and must never show |
| Receipts, the log | Every try gets the first receipt, and at most one is no duplicate (6). Other content is refused (7) | Old keys are resent all along, and in some runs all of them after the faults |
| Receipts | Past the key window, a stored batch is still a duplicate (8) | Runs with a window of 25 s |
| Ids, tombstones | A document counts once, and stays deleted if it is resent within the key window (82, 20) | Counts and distinct counts by group. An item may be refused only if its delete has begun |
| All answers | They cover all that was acknowledged before, and no position goes back (15, 16, 17) | By the times of requests and replies, across nodes, datasets and PromQL |
| Deletes, retention | A delete takes just what matches below it, and a repeat has its positions (21, 22). Retention takes only what is past it (24) | Each event has the position of its first delete. `expired` is applied as a delete |
| Summaries | Rows, warnings and errors are those of a scan, and as fresh (13, 14, 28, 88, 89, [the page](../../docs/internals/summaries.md)) | By the oracle, and for awkward values against `"result_cache": false` |
| Samples | A series has the greatest value of each millisecond, in PromQL and SQL, at the reply's positions ([the page](../../docs/reference/metrics.md)) | Lists, counts, sums and a filter on `value` |
| Range queries | Reused steps change no answer | By the oracle, and against `Cache-Control: no-store` |
| Rules in PromQL | A rule's values are exact at its positions (78) | One rule, read while it runs each second |
| Faults | Kills, pauses, and old or empty disks cost only time. No node crashes or says 500 (32, 34, 37, 38, 44) | All of the above, each exit, and `status` within 60 s |
| Backups | One has all that was acknowledged before it, and a key just when it has its batch (83) | It must be a prefix of each shard. The lost batches are then resent |
| Upgrades | Hosts go one at a time and back, and a retry counts once (138, 155, 169) | The same record, under load throughout |

## The rig

It starts 16 processes on three loopback hosts, with 8 shards, and uses only HTTP and the commands. Each call goes to a random node. One write in twelve hangs up within 300 ms, which often loses its reply.

- 90 senders of batches of 1 to 6 events write to three datasets, two of which keep changing their partitions. A tenth of the batches are sent twice at once.
- A dashboard's dataset has history over three days, late and future events, backfills, six kinds of delete, and a retention that moves through the history. Its queries are drawn from 17 filters, 16 groupings, 20 aggregates and four kinds of window. Half are panels that repeat.
- `_bulk` documents are resent in other company, and deleted by a field or by time.
- Samples come by remote write and OTLP, and again with the same or other values. A try without a receipt may count or not, so its samples have bounds. Over 95% of the values had one allowed result.
- A **twin** run has no oracle. It sends mixed types, objects, extreme numbers, NaN and staleness, changes weights and derived fields, deletes, replaces and drops, and asks each query with and without kept results.

After each run with the oracle, the rig corrupts its record in five ways: an extra event, a lost event, no deletes, lost documents and changed samples. It noticed each, with two exceptions. Before `finalize` there are no samples to change. In run 14's first half it noticed neither change to a batch, probably because it had picked one that got 429. It then picked the first batch, which is always saved.

## The runs

The rig shared six cores with other work, and the machine's load was 70 to 330. So these runs say nothing of speed. All but runs 4, 7 and 15 used `--hurry`. "From summaries" is `query_summary_answers_total`, which each node counts for itself. No run had a violation.

| Run | Commit | Faults and load | Answers checked | From summaries |
| --- | --- | --- | --- | --- |
| 0 | f7951faa2 | An ingest node killed | 612 | 191 |
| 1 | f7951faa2 | Each role killed and paused, all logs killed, all killed, a log's, a blob node's and a host's disks emptied, a restore | 3,235 | 930 |
| 2 | f7951faa2 | From c1638c7 host by host, back, forward by kills, finalized, all killed | 2,013 | 179 |
| 3 | 890704010 | A key window of 25 s, log nodes of 64 MiB, 772,000 ids, kills | 3,948 | 1,757 |
| 4 | 890704010 | Default timers, 7.1M events, 1.1M ids, kills. **It missed its aim:** summaries begin at 8M events | 2,482 | 0 |
| 5 | 890704010 | Twins | about 10,000 pairs | 2,882 |
| 6 | 6b5c342ec | Four bursts of 5,000 senders, three of them while nodes were paused, and a restore. 2,840 batches were given up at a 429 | 3,052 | 1,734 |
| 7 | 6b5c342ec | Default timers, 18M events, kills, an emptied blob disk. 149 answers were of the large dataset | 2,868 | 55 |
| 8 | 6b5c342ec | Twins, with kills | about 15,000 pairs | 1,590 |
| 9 | ea89ee469 | Pauses of 12 s, old copies of disks, each log and blob disk emptied in turn, all keys resent twice | 3,903 | 1,676 |
| 10 | ea89ee469 | **Stopped by the rig's mistake:** it backed a restored cluster up to the original's place, which is refused as documented | 718 | |
| 11 | ea89ee469 | Run 10 with two places: a backup of c1638c7 restored, finalized, all keys resent, and restored again | 5,389 | 1,924 |
| 12 | 6b5c342ec | Long panels, backfills while no compactor runs, query nodes killed. Aimed at POU1 | 3,305 | 1,604 |
| 13 | ea89ee469 | The same, after POU1's fix | 2,495 | 1,067 |
| 14 | c51d4cbf0 | A key window of 25 s, a burst, each log disk emptied, all keys resent before and after a restore | 8,711 | 3,508 |
| 15 | c51d4cbf0 | Default timers, 14M events, long panels, kills. 167 answers were of the large dataset | 2,216 | 80 |
| 16 | 2381c20cc | Each role killed and paused, a burst, all killed, emptied disks, a restore | 3,230 | 1,545 |
| 17 | 2381c20cc | From c1638c7 host by host, back, forward, finalized, each log disk emptied, all keys resent | 2,692 | 625 |
| 18 | 2381c20cc | Twins, with kills | about 9,000 pairs | 2,134 |
| 19 | f83953b44 | Kills, a paused compactor, a burst, an emptied log disk, all killed, a restore | 2,465 | 1,391 |
| 20 | f83953b44 | Twins, with kills | about 14,000 pairs | 2,292 |
| 21 | 8b4f19925 | Query nodes killed and paused, a compactor killed, a burst, all logs killed, all killed | 2,474 | 1,241 |

The counters show that the other paths ran too. Run 16 had 4,990 batches that left on a tick, 16,415 matches in tombstones, 190,988 repeated samples passed over, and 6,632 reused steps.

Two things were slow, both with the load near 300. Resending every key of two datasets past the key window took 110 s in run 14, with 400 senders. Two backups and the end of the load took about a minute in run 11, against 10 to 30 s in other runs. Neither was timed on quiet cores.

## What it missed

- [POU1](../bugs/pou1-a-slice-loses-parts-of-a-block.md) was in 6b5c342ec. Run 12 was aimed at it, and saved and read slices, but no answer was wrong. So these runs are weak evidence for slices that are made from summaries.
- Until 6f08c0dcc a range query with `step()` could reuse steps. The rig has no such query.

## What was not reached

- Partitions, losses of power, full or damaged disks, wrong clocks, accepted losses, S3 and coded blobs.
- The brief's three scenarios at full size, 300 processes, and the scripts of earlier bugs.
- Summaries of single minutes with default timers, which need a million events a minute.
- Events without times, deletes during a backup, and repeats of deletes by position.
- Remote write 2, OTLP over gRPC, histograms, deletes by `value`, and the retention of samples. `rate` and other functions were compared only as twins, which share an engine.
- Rules' changes of state, `for`, and notifications. The PostgreSQL port, exports and tails.
