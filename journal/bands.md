# Several windows in one query

**Problem.** The usual burn-rate rule has its short window in a `FILTER`. That `now()` became a constant of the plan, which so had another fingerprint in each run, and never got a view. A user's rule scanned 580,000 rows each time, where two joined subqueries scanned 500.

| Option | Why not, or why |
| --- | --- |
| Warn in `EXPLAIN` and `alert apply` | Leaves the work to the user |
| Rewrite it as a join of subqueries | Groups that one window lacks, `DISTINCT` and warnings would each need a rule, and the short window is read twice |
| Give each aggregate of a view its own window | Every part of views that knows of a window would change: panes, edges, slices and summaries |
| **Cut the window into bands** at each time that the query compares with | Within a band each comparison is true or false, so its plan is the same in every run. It is an ordinary query to views and summaries, and the bands' states add up as blocks' do |

**Decision.** Bands: `sql.Plan.Bands`, and `internal/query/views/bands.go`. A band's plan has constants in the place of the comparisons, and nothing else is folded, so it has the whole plan's states and warnings.

What it took besides:

- **One snapshot.** A view may answer from a later position than the query asked for. The bands before it are then read again, held at that position. With that left out, the fault checker finds answers that match no position.
- **A window may end in the past.** Rollups had spared only a window's start, and so merged the panes that its end was about to cut.
- Helpers of a shared scan get the statement's text, and find the band by its fingerprint.

**Tests.** 200 random queries are compared with plain scans, over events that lie on the compared times and a nanosecond to each side. The fault checker has two watches of this shape, and passed with 5,485 answers through kills and pauses.

**Not done.** No load of such rules was timed. A query with over eight bands is scanned as before. Bands that differ only in their constants don't share panes.
