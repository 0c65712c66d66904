# A week in thin shards

**Problem.** Over a week of 100M spans, an outside run found that tables covered 2 to 14% of the rows for most panels, even two minutes after they were wished for. Only 52% of its panels came within 250 ms.

## The cause was not the pace

`bench/variables --shape mesh` sends such a week through the public API, with 300 services. Compactors had finished 42 s after the wishes, and panels still had 2%. The benchmark had hidden that, since it took a panel for served if tables stood for any of its rows.

A fast fill spreads a dataset over eight shards or more, whose hours are then too thin for summaries. So days must have the cells of a chart. The 2% were the first hours, from before the dataset grew.

| What went wrong | Now |
| --- | --- |
| A wish for cells of an hour counted as met by any table, "since hours have summaries" | Only in a shard that has those |
| A chart of an hour wished for no cells, so its table was useless over a week | It wishes for hours |
| A chart by 5 minutes had days cut as finely as would fit, such as by 30 minutes. That served neither it nor a chart by 15, and doubled what a week read | Days get cells under an hour only at 0.1 bytes an event |
| Wishes were united until hourly cells were too large, and the table got cells of 3 or 6 hours | A table with cells, or with sketches, is united only with a like one |
| A panel that came in instalments wished for nothing | It wishes after its last one |
| Reading a table was priced at four bytes to an event, so tables were made and used that were slower than a scan | A byte is an event, and a table may have 0.8 bytes an event |
| Sums of fractions took five times the memory once decoded | They stay encoded |

The pace's burst went from one minute to ten all the same, since this week alone used that up.

## Figures

Three cores of a crowded AMD EPYC ran the cluster and the client, with one copy. A dashboard's six or eight panels come at once, so the served ones wait behind the scans. Round 2 is the first after the wishes. The changes were not timed apart.

```sh
go run ./bench/variables --shape mesh --rounds 3 --no-check --settle 2m --pause 300ms -- --replicas 1 --log 1 --blob 1 --memory 4GiB
```

| Build | Compactors' CPU-s | Summaries | Round 2 within 250 ms (the week) | The week's median and longest | Round 3 |
| --- | --: | --: | --- | --- | --- |
| c1638c7 | | | 71% (0%) | 1,061 and 3,432 ms | 76% (25%) |
| Before | 104 | 738 MB | 82% (35%) | 621 and 1,733 ms | |
| Before, again | | | 76% (15%) | 658 and 1,672 ms | |
| The first four rows | 80 | 392 MB | 78% (25%) | 313 and 1,310 ms | 81% (35%) |
| With packed histograms, below | 132 | 635 MB | 75% (15%) | 412 and 3,103 ms | 87% (60%) |
| All rows, with 0.6 bytes | 69 | 255 MB | 80% (30%) | 324 and 957 ms | 88% (65%) |
| **As it stands,** with other work on query nodes | 60 | 305 MB | 83% (35%) | 277 and 2,090 ms | 82% (40%) |
| The same, again | 65 | 306 MB | 78% (25%) | 334 and 2,211 ms | 82% (40%) |

The last run went on to five deletes, after which 71% came in time, and all 80 answers were those of plain scans.

**The bar of 85% is missed on three cores, and the share is within the noise of what it was.** The week's median is halved, and the tables cost 40% less to make and 60% less to keep.

**Nor is every panel as quick as in c1638c7.** In round 3 the two longest, which no table serves, took 1.3 and 1.5 s against 0.9. They had taken 0.8 and 0.9 before the other work came in. Alone and over 30M events they were no slower with it, so the cause was not found.

## What stands in the way

Six of the 20 panels are scanned, at 0.3 to 1 CPU-second each. A shard's hour has 75,000 rows, and percentiles by 1,200 or 9,000 classes take as many bytes as that. One panel counts distinct ids.
A panel wants one service's classes, but a table is read whole. Sorting it by a key, in pages, would mend that, and needs a new format.

**Packing histograms did not pay.** Those tables' percentiles were given up at 96 MB of memory, so I had the builder move finished histograms into their encoded form. They were then made, at 1 to 2 bytes an event. Reading them first took 1.1 and 3.1 s where scans took 0.5 and 1.2, and they filled the cache. That was dropped before it was committed.
