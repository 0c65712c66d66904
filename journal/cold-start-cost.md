# Why query nodes had become dearer

**Problem.** Beside c1638c7, query nodes took 2.2 µs an event in `steady` for 1.65, and 6.8 in `whale` for 4.7.

**Finding.** Settled, the two builds cost the same within the noise. The difference was table views, and work that makes a cold start longer, so that its tail falls into the measured minute.

All runs here are single runs of `bench/standard --seed 11 --dense 5m --history 5M` with one copy, 90 s of warm-up and 60 measured, on a machine whose load was 60 to 180 for 32 cores. Pairs ran side by side on three cores each.
Figures are CPU-seconds of both query nodes over all 150 s, from profiles that were sorted by cause. Two runs of nearly one build differed by a third in their measured minutes, so only the causes mean much.

## Where it went

| At 5a4393db, on five cores | `steady`, 400,000 events/s | `whale`, 300,000 |
| --- | --: | --: |
| All | 290 | 417 |
| Table views | None at this size | 87 |
| Scans without a view: instalments, and what summaries leave | 30 | 95 |
| Scans of what a view lacks, and others that the profile can't tell from them | 27 | 58 |
| Builds | 90 | 74 |
| Backfills | 18 | 1 |
| Slices | 9 | 0 |

- **`whale`'s table views served no query in 150 s.** Their build never ended. Meanwhile the panels that they were to serve got no views of their own, and each refresh read summaries and millions of rows again.
- **A panel that comes in instalments is scanned, and then built.** The scan shares nothing with its neighbours, and a helper has no dictionaries for it. The benchmark's cold start opens every dashboard at once.
- **Slices of exact percentiles and distinct counts** took a third of their time to encode. They were a quarter of `whale`'s measured minute.
- A fifth of the samples in `steady`'s first minute were in `runtime.asyncPreempt`. I take that for the host's faults on fresh memory.

## What changed

| Change | By itself | What it gives up |
| --- | --- | --- |
| Table views begin only after about 24 new panels that summaries serve, on a warm set with spare processors. They are built last, and panels no longer wait for them | Their 87 of 417 went. At 180,000 events/s, 13 to 47 of `whale`'s panels still timed out in the cold start | The first two or three new dashboards are read from stored summaries, and so is the start of a crowd. **The reference `whale` is too short to reach table views now** |
| No instalments while builds queue, or run on a busy node | `whale`'s scans without a view took 7 and 20, where they had taken 30 to 51 with only the rule's first half | Newest buckets on such a node. They took 4 to 15 s there anyway |
| A query reads large gaps of its view from summaries | Not timed alone | |
| A minute's slice that keeps every value may have an eighth of a byte for each row, and not two | `whale`'s slices went from 14.6 to 11.2, and their encoding from 5.2 to 1.7 | After a restart, such a panel scans its window |

With all four, `whale` at 180,000 events/s took 147 in all and 34 in its measured minute. c1638c7 had taken 160 and 49, half an hour earlier. Before the rule for busy nodes it had taken 205 to 235.

`steady` at 230,000 events/s then ran beside c1638c7. Query nodes took 2.01 µs an event for 2.16, and compactors 0.90 for 0.57, so all roles gave 189k events per CPU-second for 194k. Both held every limit, and in both some panels of the warm-up timed out.

## What lost

| Tried | Why it went |
| --- | --- |
| No backfill | It saves 10.5 in `steady`, and alerts' edges then take about 1.5 more in each of seven half minutes. Alerts' p99 was 148 ms for 38 |
| A backfill after 12 s, whatever the load, so that later builds read the flow | Builds took as long. `whale` took 196 in all for 147, and refused queries |

## Not built

- **Put off a cold set's builds of alerts,** answer their first runs from summaries, and fold all of their views from one backfill. Those builds and scans are a quarter to a third of a cold start. It changes how a takeover behaves under load, and there was no time to test that.
- **Answer the last instalment from the view's build.** The instalments must be of one snapshot, and a build follows the log.
- Intake, folding and requests are flat: no function in them has over 2% of a settled node.

## Checks

The checker passed with `--also marks,summaries,crowds`, and table views and instalments served in it. The tests of `internal/query` passed under the race detector.

**One run with the flags of `TestPromisesOfSavedSlices` failed `fresh`.** Ten seconds after the cluster had come back from a kill of all nodes, a query node gave no complete answer for 5 s. No answer was wrong. The machine's load was 700, and tasks waited for its disk for nearly half of the time.
The cause was not traced, and the build before these changes was not run beside it. Two earlier tries, one with all kinds of fault, were cut off without a verdict.

## Partly taken back

`TestPromises` then failed `fresh` in two whole runs of CI, the second on a quiet machine, where the lane `faults` failed it too. Every part of fb78d2e2 that acts in such small, hurried runs was taken out again: reading a view's gaps from summaries, the smaller bound on slices, and building table views last, with panels not waiting for them. The demand for table views and the rule for instalments stay.
That those parts caused the failures is a guess, since there was no time to run the checker again. [The reference figures](runs/reference-after-cold-start.md) are from before this.
