# Answering from summaries

**Problem.** A repeating query was quick, but a first showing scanned every row, and people open new dashboards just when something is wrong. In `whale` they waited 4 to 7 s. [Summaries](../docs/summaries.md) are the mend. This page is on what a table is and how it is read, and [another](keeping-summaries.md) on how they are kept.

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

## Left

- Slices remain for long views that summaries don't serve.
- The newest rows are scanned at a first showing. Rules and views don't fold them into shared tables.
- A saved dashboard wishes for its tables only when it is opened.
- A sum of computed `numeric` values can't be subtracted from, so a delete costs it a scan of the summaries that it touches, until they are made anew.
