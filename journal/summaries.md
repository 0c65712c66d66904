# Answering from summaries

**Problem.** A repeating query was quick, but a first showing scanned every row, and people open new dashboards just when something is wrong. In `whale` they waited 4 to 7 s. [Summaries](../docs/internals/summaries.md) are the mend. This page is on what a table is and how it is read, and [another](keeping-summaries.md) on how they are kept.

## Choices

| Choice | Why, and what was passed over |
| --- | --- |
| The plan runs unchanged over one row for each class, and only its aggregates are told the class's count and states | Rewriting SQL onto a table gives every operator a second meaning, with its own NULLs, mixed types and warnings |
| For a threshold, a class's row has a number that compares with the cuts as its events do | So that needs no rewriting either. A number that equals a cut stays itself |
| A measure over arithmetic is kept as SQL, and used only if that plans to the very same expression | Plans have no stored form, and the text has no string that a delete would have to erase |
| A table for each set of fields in use | One set of classes for all panels is nearly as large as the events |
| Each block starts with the times that the query wants of it, and a cell may be used only if all of its times are still wanted | Edges, retention, late blocks and nested summaries need no cases of their own |
| Deleted rows are subtracted from the result, as for views, and not from the table | It reuses the one subtraction that was already tested. It is done for 64 tables at once: one by one it took 8% of a query node |
| Each table has cells of its own width | A count by status can afford seconds where a sketch by operation can't afford minutes |
| A day that has hours gets no finer cells than theirs. One that has none may get 5 minutes | With at most 60 cells, no chart of a day by 15 minutes was served in a dataset of 14M events a day |

## What went wrong first

**Served panels had no views at all.** At 600,000 events a second the tables left 13 to 21M rows to each run: the newest, and those at the window's start. That was 80 to 160 ms of CPU a panel at every refresh. After 30 ms the scheduler took such a query for a long scan, and it waited 20 s behind builds. Now the first showing comes from summaries and stays short for 400 ms, and refreshes come from a view that is built from the same tables.

**Every panel wished for its table.** The compactor then read each event three times. In a busy dataset a short panel now wishes only if another query wants the same table.

**Every long panel got its view at first sight.** That lets a restart use slices. But a day of 14M spans, whose variables changed each time, then took 230 ms for a build where a scan had taken 40. Now a long panel does so only in a node's first minute with a dataset that has slices, or over 130M events.

## Figures

All are from ten cores that other work shared, at load averages of 100 to 300, with one copy. So waits are upper bounds, and differ much between runs. Each row is one run.

**Dashboards with variables** (`bench/variables`): a week of 100M events, which the fill spread over 16 shards. The table has the share of panels within 250 ms over all four windows, and in brackets over the week. The last round's answers were all those of plain scans.

| Round | 1: tables are wished for | 2: they are first read | 3 | 4: after late events and deletes |
| --- | --- | --- | --- | --- |
| Spans, c1638c7, on a quieter machine | 67% (0%) | 75% (0%) | 81% (45%) | 86% (45%) |
| **Spans** | 63% (0%) | 82% (30%) | 95% (80%) | 97% (100%) |
| Spans, with views at first sight | 42% (0%) | 77% (45%) | 95% (95%) | 93% (90%) |
| The same, on a busier machine | 32% (0%) | 58% (0%) | 87% (90%) | 63% (55%) |
| CDN logs, with views at first sight | 44% (0%) | 76% (50%) | 98% (92%) | 89% (100%) |

- **Learned tables alone serve 1 of the 20 span panels** over the week, and wished ones 19. The other counts distinct trace ids.
- Wished tables took 540 to 670 MB beside 2.0 to 2.6 GB of blocks, and the learned ones 39 to 67 MB. The aim was 5%.
- Round 2 fetches and decodes whole columns of sketches, though a panel wants one site's.
- A shard's hour had too few events for a summary. So a day's chart by 15 minutes is served only by a table with few classes, and the others scan 14M rows.

**The standard load's new panels**, matched with tables from a block of 300,000 events, with no cluster and no budget:

| | Learned tables serve | With any wished table that is worth making | Exact percentiles, which none serves |
| --- | --- | --- | --- |
| Standard | 64% | 78% | 11% |
| `varied` | 48% | 68% | 13% |

**Equality.** `TestTablesAnswerAsScansDo` passed 400 seeds, in which tables answered 8,970 of 12,000 queries. Each of the 18 bugs of `TestPlantedBugsOfSummariesAreCaught` is caught. One at first was not, since no test gave a build part of a block, and [a real bug](bugs/pou1-a-slice-loses-parts-of-a-block.md) lay just there.

## Left

- Slices remain for long views that summaries don't serve.
- After late events and deletes, the first dashboard can wait a second for its dataset's long views to be repaired.
- The newest rows are scanned at a first showing. [Table views](table-views.md) have since ended that for busy datasets.
- A saved dashboard wishes for its tables only when it is opened.
- A sum of computed `numeric` values can't be subtracted from, so a delete costs it a scan of the summaries that it touches, until they are made anew.
