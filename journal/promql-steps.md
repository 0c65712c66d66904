# PromQL's cost, and using a range query's steps again

**Problem.** The aim was half of Prometheus's CPU for a dashboard's queries, on Prometheus's own engine. Once [the blocks](samples-layout.md) were right, the engine took 75 to 85% of a range query with `rate`, and 30% of an instant one over many series. So no storage can halve such a query. Only evaluating less can.

## Options

- **Operators of our own** for `rate` and `sum`. That would be a second PromQL, which was ruled out.
- **Keep answers for some time,** as query frontends do. A late sample or a delete then gives a wrong answer.
- **Follow the log's effects,** as views do, to learn the earliest time that has changed. That needs state for each shard, and loses it with each reload.
- **Compare snapshots** (kept). An answer keeps the list of blocks that it could read, with their deletes and expiry. The next one evaluates from the first block that differs. Nothing has to be told of a change, so none can be missed. The price is that a merge counts as a change. Each tier reaches back by its own span once in that span, which averages a few refreshes' worth.

A warning names no step, so a part whose warnings differ from the kept ones has the whole evaluated. A histogram that is not monotonic puts counts in its info, and at first had every refresh evaluated twice. Such a query now goes straight to the whole.

**A wrong answer.** I took `step()` for a constant. The engine makes it 0 in a range of one step, which the last part often was. An independent check found it before any release. Now no part has one step, and a query with `step()` is not kept.

## Figures

Waits in ms, from `bench/metrics` on four shared cores, one client, two runs of Shardlog and one of Prometheus 3.15.1. There are a million series, and the window is 20 minutes. All answers were equal to Prometheus's, to the last bit. Waits stand for CPU here, since Prometheus's collector makes its CPU swing from query to query.

| Query | Prometheus | Every step | At a refresh |
| --- | --: | --: | --: |
| One pod's memory | 0.9 | 1.9, 3.1 | 5.8, 9.2 |
| A job's pods up, instant | 0.9 | 1.3, 1.9 | 5.1, 7.0 |
| A job's CPU, 700 series | 20 | 19, 20 | 11, 11 |
| A job's errors, 2,250 | 68 | 63, 94 | 26, 28 |
| A job's p99, 9,000 | 256 | 267, 326 | 113, 111 |
| All memory, 1,000 | 20 | 13, 19 | 6.4, 6.8 |
| All requests, 60,000 | 2,014 | 1,952, 2,139 | 536, 431 |
| A rule over 30,000, instant | 289 | 231, 196 | 203, 242 |
| A job's pods | 2.7 | 1.2, 1.5 | 1.8, 2.4 |
| Metric names | 0.3 | 1.7, 2.1 | 10, 10 |
| All ten | 2,672 | 2,552, 2,803 | 919, 858 |

A third run took 2,745 ms with every step, and 703 at a refresh. With 150,000 series and a window of an hour, the ten took 1,514 ms in Prometheus, 1,670 with every step evaluated, and 247 at a refresh.

So a first showing costs what Prometheus's does, and a refresh a third to a sixth. The smallest queries are slower: they ask the log, and a refresh first fetches the blocks that have come since.

What is left of a refresh goes by the series and not by the step: about 7 µs for each, to read its last five minutes from a dozen blocks, build its labels and sort it. Sorting by the bytes that differ took that sort from 1.2 to 0.4 µs. A selector's sorted series are now kept between runs, which [saves about a third of that](runs/metrics-beside-prometheus.md).

Listing metric names read every block whole, and took 490 ms. It now reads one dictionary of each, and keeps that.

## What the engine does not bound

The engine makes room for a subquery's steps before it counts them, so `m[10y:1ms]` killed a node, and then the next one that the proxy tried. It does not count the text that `label_replace` makes, and can't be stopped within a series. `gateway/prom/cost.go` works those out from the query's text.
