# The cost of queries, with full windows

**Problem.** With [views](views.md), query nodes still took 0.64 to 0.85 of bc6673b's CPU, where the goal was 0.4. The one run with a full hour behind each panel missed the limit on panels.
The aim was that a refresh should cost in proportion to what changed and to the size of its answer. [The benchmarks](runs/benchmarks.md#query-nodes-against-their-goals) have the figures against each goal.

The tail improved, and the mean did not: **panels' p99 fell to a third, and the CPU for an event stayed where it was.** In the same period [saved slices](saved-slices.md) added a second scan of each event for long windows.
The two were not measured apart.

## A backfill made a dataset too wide

Full windows were slow less for their rows than for how the rows had come. A new dataset that was filled at over 800,000 events/s was taken for a surge, and given 16 times the room: 64 shards.
That is two groups of views, on two nodes. So each refresh of an exact distinct count translated a whole set of users for the other node. And each block spanned 64 times as long, so a window's edge lay in 300 to 800 of them.

One tenant at 25,500 events/s, with 95M rows, had a panel p99 of 154 ms on two nodes and 38 ms on one. Its query CPU was 5.75 and 3.67 µs an event. One run each.

| Option | |
| --- | --- |
| Put up to 64 shards on one node, in a cluster of up to three | **Lost** (e1b4636, undone in 57e8b33). The steady state was as above, but one node then built all of a large tenant's views: waits of 16 s, and dropped views. |
| Group shards by their rate, and not by their number | Not built. Every node would have to agree on the rates, and each change would rebuild the views. |
| Guess at a surge only for a dataset of 16 shards or more | **Chosen** (cb97efd). A narrower one has few keys to move, so growing twice is cheap. |

This avoids the case and does not make it cheap. **A tenant that needs more than one group still pays for that translation at each refresh.**

## What else was removed

| Work | Now | |
| --- | --- | --- |
| Merging the pieces that late rows left in old panes, at each refresh | A pane that has gone quiet is merged once | 1dce16b |
| Copying a large set of ids to add a few, only to count them | They are counted where they lie | 81fb047 |
| Hashing a user's name for each view with an approximate distinct count. It was 32% of one large tenant's query CPU. | Once for each column: 11.0 ns a row became 5.9, in a microbenchmark | 7dfbc9a |
| Scanning for each panel of a new dashboard, and building its view at the next refresh | Three new queries within 100 ms get their views at once, in one build. Not while alerts are being built: panels then waited until they timed out (c120425). | 89ec564 |
| Holding all of a build's blocks in memory. In one run that dropped 106 views as too large. | Builds go in batches of blocks | bd38e91 |
| Merging many small panes for a busy alert | Such an alert gets wider panes too. The effect was not measured alone. | d430674 |

## Where the time goes

Shares of query nodes' CPU. Both profiles are flat below this level.

| | Thin windows, 150,000 events/s | Full windows, 100,000 events/s |
| --- | --- | --- |
| Keeping views current | 37%: 21 in their scans, 11 in gathering the table | 21% |
| Refreshes | 14% | 12% |
| HTTP, RPC and scheduling | about 22% | not taken apart |
| First-time queries, which no view can serve | about 5% | about 30% |

To reach 0.4 with thin windows would take away nearly half of what is left: more than all the upkeep of views. A sliding query's profile is flat too, between waking threads, merging panes, writing JSON and the step that it waits for.

## Not done

- **Runs at 40M events/s, and with one tenant at 2M, were not repeated.** Whether their largest tenants now hold the limits is not known.
- **A cold start of one large tenant can saturate a small node.** With 408,000 events/s and 160M rows on four cores, queries waited for seconds while views were built. In one run they had not recovered after three minutes, and 13% were refused. A build from before these changes did not recover either.
  Steps fail because the tenant's own scans hold the memory, and while steps fail, queries go on scanning. Having a failed step queue for its reservation for 5 s **lost**: in two runs it waited in vain, and alerts still took seconds after two minutes.
  What is likely needed is memory set aside for steps, or refusing such scans as a node short of processors does. Steps [now have such memory](bugs/nv5-scans-starve-views.md).
- A delete makes views build again the panes that it can't be subtracted from: sketches, extremes, and distinct counts of another field. One user's rows are in nearly every pane.
- A first-time exact distinct count that is shared between nodes has no common dictionary, and costs about 30 ns a row.
- **The query path did not shrink.** It was parted into packages, and the receiver's map of a sender's ids was deleted. But with saved slices and bulk builds, `query`, `engine` and `replay` grew from 24,700 lines to 28,400.
