# Keeping summaries

**Problem.** A new dashboard scanned every row of its window. Small exact tables can answer most panels, but only while they stand for exactly the rows that a snapshot has. Blocks are merged, erased and regrouped, 2% of events are late, and a large tenant deletes a user every minute.
This page is about how summaries stay right and what that costs. [The manual](../docs/internals/upkeep.md#summaries) has the rules as they stand.

## What a summary is of

| Design | Why not |
| --- | --- |
| One for each block | It dies with each merge, takes 6 bytes a row, and a fortnight has 100,000 of them to read. |
| A bit on each block that says "summarized", and tables by time alone | The state is tiny. But a block of late rows spans days, so one record would have to change dozens of summaries together, and one lost blob would spoil the bit's meaning for good. |
| A list of blocks that dies with any of them, as [a slice](saved-slices.md) has | Erasure and regrouping rewrite all blocks, and each rewrite would cost an hour's summary. |
| **A list of blocks that the shard carries through compaction** | Chosen. |

Only the last was built. A compaction changes no row, so the shard swaps its inputs for its outputs in every list. There are three exceptions, each of which drops the summary:

- An input that reaches into the cell is not listed.
- An input was hidden whole while the compaction ran. Its rows are in the outputs, where a later correction would subtract what was never counted.
- The outputs lack rows that the summary is yet to be corrected for.

So that the first is rare, only blocks that will not be merged again are listed. The smaller ones are few at any rate, and readers scan them.

**Tables are in sets, which never change.** Adding a table to a summary would have it count other rows than its neighbours do, once a delete has passed. A set of its own reads history for its own fields alone.

**Wishes are records in the log.** Asking query nodes, as clustering does, would forget them at each restart, and then drop tables that took hours to fill.

## Deletes

Rewriting every summary for each delete costs more than making them. So the deleted rows are saved beside each, as a plain block, and readers subtract them. For an announced delete that is done ahead, and the delete's own record puts it in force. [At first the delete did not wait for that](deletes-beside-summaries.md).

**Each removal has a blob of its own.** Deletion vectors share blobs, and I began with that. But a vector has only row numbers, and a removal has values. A shared blob would keep one summary's erased rows on the disks for as long as another summary lived.

**Erasure is one rule in the shard:** the record that retires a delete drops every summary that may have its rows. So no erasure waits for a summary, and the proof of erasure needed no change. That alone would take all of a dataset's summaries at once, at the end of a pass.
So a compactor makes each anew once nine tenths of its rows' blocks have been erased. Removed rows are never folded into tables: an extreme or a register can't always tell what is left, and erasure rewrites those blocks anyway, at three times the cost.

## When

`TestAStreamIsSummarizedOnceAndSoon` runs the planner on a real shard, with 2% of rows up to 15 minutes late. Each row is read once.

| Events a second in a shard | Times merged | Most rows of the last hour left to scan |
| --: | --: | --: |
| 100,000, folding late rows at growing intervals | 5.6 | 1.1M |
| 100,000, folding them once they stop | 3.4 | 2.6M |
| 20,000 | 1.7 | 2.3M |
| 5,000, which has no minutes | 3.2 | 1.4M |

The second row also has pieces three times as large. A fold costs as much as merging the minute, so it is made once.

**The thresholds first went by one shard's rows, and served nothing in `whale`.** Its history is filled in so fast that the dataset grows to 64 partitions, each with 2.5M rows. A query waits for all of them, so the thresholds are now divided by the dataset's width.

## What making them costs

[A later page](compactors-with-summaries.md) has these costs in a cluster, and what has cut them since.

`go run ./bench/summaries`, in ns a row, on an AMD EPYC whose other cores were all busy. Each row is one run, and runs of one build differed by up to a third.

| 100,000 events a second | Rows | Pieces written | Minute | A fold | Bytes a row in a minute |
| --- | --: | --: | --: | --: | --: |
| As first written: 12 tables, a piece each 10 s | 455, and 611 | 92 | 91 | 49 | 1.22 |
| Each table takes the whole block in turn, and pairs are looked up directly | 285 | 85 | 98 | 57 | 1.22 |
| Cells under a minute only if they are nearly free, and no extremes in side tables. The budget then let in 16 tables | 267 | 71 | 47 | 28 | 0.76 |
| 12 tables, and a piece each 20 s | 218 | 38 | 38 | 27 | 0.63 |
| The budget counts bytes too: 9 tables | 186 | 27 | 31 | 26 | 0.51 |
| The same at 9,400 events a second, with 7 tables. Such minutes are not folded | 184 | 95 | 124 | | 1.75 |

The two changes of the second row were not timed apart. Reading the minutes for their hour adds 10 to 30 ns.

**The bar of 250 ns is missed:** it is about 280 for a busy shard, and 430 for a thin one. What stands in the way is in the profile. Two thirds of the first column are sums, histograms and registers, at 3 to 12 ns for each measure, and a third is numbering the keys.
The rest grows with a summary's bytes, and not with its rows, so it is worst where a wide dataset leaves each shard few. Half of the writing is zstd.

In one run of the standard load at 300,000 events/s, compactors took 0.66 µs an event in all. It was not alternated with a build without summaries, for which earlier runs gave 0.34 to 0.5.

**The bar of 5% of stored bytes holds only for learned tables,** which are cut to a thirtieth of an hour's or a day's blocks. Over a week of 100M spans they took 3%, and wished tables 27% more. Those are what made its panels quick, so they may have 1 GiB beyond the 5%.

**Wishes first had a budget that counted rows alone.** In `whale`, tables by `user_id` passed for cheap, and compactors read each row three times and fell 1,300 jobs behind. A table's cost now counts its bytes in a sample, and one with a class for every four events is declined.

## Checks

- `TestSummariesStandForTheirRows` races records in a shard against a model that knows every blob's rows.
- `TestSummariesStayTrueToTheirBlocks` does so with a real compactor that is restarted, in virtual time.
- The fault checker's `--also summaries` passed at its first run, with 6,185 answers from summaries under 47 faults. It caught each of five planted bugs.

**It first shared a run with `marks`, and that failed twice on crowded cores.** Once a query node missed `fresh`, and was too starved to audit. Then batches waited past that run's key window of 12 s, and were refused for good. Neither had a wrong answer.
The feature doubles a run's queries. It then got a lighter run of its own, but a fault test that fails keeps its load, so the shared run was put back. A zstd encoder for each table, where one for a summary does, was mended too.

The checker's search of the disks finds a deleted value in a removal, but not in a table, whose text is compressed. Only the two tests above look into tables.

## Not done

- **A compactor fetches a block again that it has just merged.** That was under 5% of the work in a profile.
- **Learned tables are not dropped if nobody reads them.** They are [learned again](table-views.md#which-tables) only after a large change, and wishes cover fields that come later.
- **A delete that takes over 1% of a summary's rows has it made anew,** and queries scan those rows meanwhile.
