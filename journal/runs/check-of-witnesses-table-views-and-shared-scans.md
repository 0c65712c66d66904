# The check of witnesses, table views and shared scans

A model that wrote none of the code read the changes from 76604a7c to 034dfef6, and then recorded what clients sent and got back while nodes failed. This is for issue 78.

**It found no loss, no double count and no wrong answer.** Its runs are weak evidence for witnessed reads, since [they missed a bug that was planted there](#a-planted-bug-that-was-missed).

## What was read

| Change | What was suspected, and why it holds |
| --- | --- |
| Witnessed reads | Testimony from before the read, or from a replaced or recovering process. Each try has an inquiry of its own, and the standing covers the epoch, the voters and their incarnations. Clients use them only once version 4 is active |
| Table views | Removed rows that are lost in a merge, or subtracted twice. A pane is only read whole, and a fragment that awaits a repair is never merged with later ones |
| Bands | Parts from different snapshots, and a peer of c1638c7. Earlier parts are read again, held. An old peer refuses a band's fingerprint |
| Backfills, open segments without a new field | A backfill that lands after a delete or a reset. It is dropped if deletes came or late rows went, and a reset makes a new maintainer |
| Shared scans, instalments | A plan that takes another's rows or warnings, and a helper that scans the whole window. Classes name their members, and assignments carry the narrowed range |
| The shared search for deletes | One cached result for summaries that are behind by different deletes. The tag has the first and the last, and the list is not filtered by cell |
| Passes of summaries, overtaken corrections, groups of keys | A correction that skips a delete, and strings kept from scratch space. It holds only for the very next delete, and keys are copied |
| Dictionaries, appenders, kept series, the last sample, the door, convoys, open segments' lists, shorter surveys | Nothing was found |

Arithmetic by columns was also compared with 76604a7c, in process: 30,000 generated statements over blocks with the ends of int64, NULLs, mixed types, constant columns and weights. Rows, warnings and errors were all equal. `TestASharedScanGivesWhatScansDo` passed with 120 datasets in place of 8.

A table view keeps deleted rows' values in memory until their pane leaves its 62 minutes, where the flow keeps them for 20. That was read and not measured.

## The runs

The rig and the promises are those of [the last check](check-of-ticks-summaries-and-metrics.md). It gained second windows, integer arithmetic, crowds of like panels, and instalments, each of which must be exact from its `since` and at the whole answer's positions. Partitions are made with nftables in a network namespace. A **hot twin** keeps 30 panels repeating over a stream of awkward values, with deletes and changes of weights, derived fields and partitions, and compares each answer with `"result_cache": false`.

All runs used `--hurry`, mostly two at a time on four cores. The last five columns are the nodes' own counters, and the rig's for instalments. No finished run had a violation.

| Run | Commit | Faults | Answers checked | Witnessed reads | From table views | In bands | Shared panes | Instalments |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | bcee98ef | Twins, with kills. **It missed table views** | 9,156 replies | 18,575 | 0 | 555 | | |
| 2 | bcee98ef | Log nodes killed, paused, on old and empty disks. Other roles killed or paused | 1,483 | 23,549 | 636 | 672 | | |
| 3 | e8331ffb | Hot twins | 4,481 replies | 12,757 | 452 | 465 | 89 | |
| 4 | e8331ffb | Query nodes, a compactor and a host killed, and pauses | 2,299 | 26,024 | 591 | 817 | 402 | 432 |
| 6 | 34bb9abf | From c1638c7 host by host, back, forward by kills, finalized, all killed | 3,289 | 11,472 | 467 | 1,089 | 11,999 | 658 |
| 7 | 34bb9abf | Five log nodes, cut off for up to 14 s and flapping, on old and empty disks. Only packets from a connection's opener were dropped | 7,144 | 52,209 | 2,169 | 906 | 570 | 441 |
| 8 | 34bb9abf | Compactors killed and paused, 5,000 senders at paused blob nodes, an old blob disk, a restore | 2,701 | 43,172 | 736 | 1,135 | 492 | 498 |
| 10 | 4e8e18da | Hot twins | 10,434 replies | 44,054 | 2,042 | 1,893 | 10,500 | |
| 11 | 4e8e18da | Twins, with kills | 12,449 replies | 26,359 | 308 | 888 | 231 | |
| 13 | a6f719d5 | Meant as run 20. **By the rig's mistake all log nodes were cut off** | 4,522 | 28,429 | 668 | 356 | 0 | 138 |
| 15 | a6f719d5 | The same mistake | 3,478 | 17,250 | 18 | 228 | 0 | 190 |
| 19 | 034dfef6 | A compactor, a query node, a host and all killed, pauses, an empty log disk | 1,570 | 14,403 | 39 | 536 | 280 | 432 |
| 20 | 034dfef6 | A paused log node wakes cut off, and is the only one that query nodes reach | 1,703 | 7,966 | 0 | 142 | 0 | 77 |
| 21 | 034dfef6 | Hot twins | 6,871 replies | 21,046 | 1,475 | 409 | 416 | |
| 22 | 034dfef6 | Five log nodes, with both directions cut, flapping, and an old disk | 11,097 | 82,779 | 2,634 | 984 | 1,124 | 360 |

Twins' replies are two for each comparison. Run 8 also had 35,175 batches at the door, 432 backfilled segments, 2.6M rows in shared passes and 751 shared searches of blocks. Run 22 had 672 recalled series and 8 overtaken corrections.

Three runs gave no verdict. Run 5 stopped at a malformed rule of the rig's. Runs 16 and 18, on 85ebafef, outlasted their 170 s on crowded cores and were ended before their records were judged. Runs 19 and 20 repeat them with more time.

## A planted bug that was missed

Runs 9, 12, 14 and 17 used a build whose clients need no witness, so a deposed sequencer would be believed. None saw a stale answer. Run 9 had plain partitions, in which a sequencer resigns about when its successor is elected. Runs 12 and 14 had the rig's mistake. Run 17 had the fault of run 20 four times, and why it missed is not known. So the evidence for witnesses is the reading, and [the simulator](../reads-with-witnesses.md#checks), which does catch that bug.

The reading also passed over two things that the authors changed afterwards: the door took headers with padded values (d539cc26), and a merge of tables that lost events left an empty fragment (d68dfa52).

## What was not reached

- The default timers, under which table views, shared scans and instalments begin only at millions of rows.
- Rules in SQL, and so their bands and their notifications. Bands were checked through panels.
- Losses of power, full or damaged disks (so open segments' lists), wrong clocks, accepted losses, S3 and coded blobs.
- Tables that are learned again, which takes six hours.
- The brief's three scenarios at full size, 300 processes, and the scripts of earlier bugs.
