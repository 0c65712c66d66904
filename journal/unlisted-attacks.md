# Attacks that were on no list

About 150 hostile statements and requests went to a real cluster with budgets of 256 MiB. For each we watched the node's anonymous memory,
and its processor time a second after the last reply. Each figure is from one run on a busy machine.

| Attack | Before | Cause | After |
| --- | --- | --- | --- |
| `SELECT DISTINCT s, s, …`, 1,600 times one long string | past 2.5 GB | A row shares the string, and its key copies it. | 124 MB |
| One long subquery value, used 1,200 times in a scan | 2.4 GB, and 10 s for a timeout of 2 | The same, in the scan's key | 145 MB |
| 600 to 1,500 long strings in one row above a scan | 780 to 980 MB | Only buffered rows were charged. | 140 MB |
| 500 `corr` by 100,000 groups | 666 MB | One charge for a chunk, after all aggregates had grown | 117 MB |
| Short queries with a constant of 900 KB, each different | 1,075 MB in 8 s | Every view's plan was charged as 4 KiB. | 83 MB |
| 200 views with long keys | 826 MB | A step's panes were charged when it ended. | 194 MB |
| A costly query that times out | 1.6 cores afterwards | Its view was still being built. | none |
| 16 lists of 75 rules with 900 alerts each | 1,005 MB | Neither a reply's size nor their number had a bound. | 243 MB |

Most are one mistake: memory was charged where a thing is kept, and not where it is made.

**A view that nobody waits for.** Dropping the view of every query that timed out would be simplest, but a long panel gets its first answer just that way:
it times out, and the view is ready for the next try. A limit on time would drop ordinary views when the node is starved. So the limit is on metered work,
and applies only once the view's last query has given up.

**Equal values, written differently.** Joins, `IN` and set operations compared JSON and arrays as text, so `'9' < '10'` was false and `[1,2]` missed `ARRAY[1, 2]`.
Those are mended. A scan's groups still go by the text, since the engine gives a key back from its bytes. They warn of any value that is not in the one plain form.

**What held:** statements that double at each level, series, frames, grouping sets, passes, compression bombs on the shippers' routes, exports, cursors and `COPY`,
the system catalog between tenants, scopes on the new routes, webhooks to the cluster's own ports, redirects, endless replies, targets that never answer, and 900 slow readers of `/metrics`.

**Left.** A statement whose plan takes over a sixteenth of the working memory, and which then needs about its whole limit, waits for memory that its own plan holds.
It ends with 504 or 429 where 422 would be right, and holds up no other tenant. That has since been [mended](bugs/nv3-query-waits-for-its-own-plan.md).
