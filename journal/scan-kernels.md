# The scan

**Problem.** Two loads matter equally. An alert reads a hundred or two fresh blocks of 130 to 5,000 rows, where the
fixed cost of a block decides. A first-time query reads blocks of a million rows, where the cost of a row does.
And any expression may meet any mix of types, so a kernel for each operator, type and encoding would be hundreds
of places to give a wrong answer.

## One evaluator, called rarely

Only `sql.Expr.Eval` says what an expression means. The scan avoids calling it. A row's *signature* is its
codes in the columns that an expression reads, plus its time bucket. Rows with one signature must give one
result, so only the first is evaluated and the others look it up. That one mechanism serves filters, group keys,
aggregate arguments and distinct values, over any number of columns, sparse and mixed ones included.

I first meant to evaluate each dictionary entry up front. Using the first *selected row* is better: a small block
pays only for entries that survive the filter, and a deleted row can't raise a warning.

Three things bypass it: a field against constants becomes a range of codes; an aggregate of a plain
column takes the column whole; and `+ - * /` runs in float64 while every number stays below 2^53.

Warnings nearly broke pruning. If `a > 1` meets a string, and the header rules out `b > 9`, then skipping the block
loses a warning that another cut of the same events would give. So terms run in the order written, and a
term may prune only if those before it can't warn in this block. Terms are therefore not reordered by selectivity.
A query with a LIMIT can still warn or not about rows that it never returns.

**A cached partial is its wire encoding.** It has no pointers for the collector, its size is known, nobody can change
it, and there is one merge to get right. Merging one that has no groups takes about 0.1 µs.

## Figures

`go test ./internal/engine -bench . -large-blocks 20`, on one core of a shared 2.3 GHz Xeon VM, with columns already
decoded, from an empty partial to the finished rows. The first version (3fca4bc) had one run, over four large blocks,
with the machine nearly idle. The rest (fc3eaa5) is the range of three runs at a load average of 50 on 32 cores.

| | 1M rows, first version, ns/row | 1M rows, ns/row | 5,000 rows, ns/row | 130 rows, µs/block |
| --- | --: | --: | --: | --: |
| Q1 filtered count | 1.7 | 0.26-0.28 | 0.26-0.47 | 0.5-0.9 |
| Q2 by minute and service | 15.6 | 5.4-5.5 | 13-22 | 6.5-12 |
| Q3 top endpoints | 3.9 | 1.7 | 2.6-5.1 | 2.0-4.0 |
| Q4 exact p99 | 40 | 7.3-18 | 9.5-16 | 4.0-7.2 |
| Q4 approximate | 11.7 | 5.3 | 6.8-10 | 4.8-8.2 |
| Q5 exact distinct | 62 | 36-39 | 55-86 | 15-19 |
| Q6 top users | 53 | 28-34 | 50-91 | 19-20 |
| Q7 needle | 2.3 | 0.18-0.26 | 0.16-0.31 | 1.3 |
| Q8 alert, without its time range | 1.9 | 0.67-0.68 | 0.50-0.90 | 1.3 |
| Two arithmetic aggregates | 170 | 24-25 | 25-39 | 5.5-6.9 |

A scan of a block allocates nothing but its results. Q7's gain is the block package's (6b268df). The prototype's
hand-written Q2 took 2.4 ns with an inexact sum, so generality and exactness cost about twice that.

## What worked (81f5bc1)

- **AVX2 for ranges of codes**, the only assembly. It gives a bitmap, so time goes only to rows that pass. On small
  blocks Q1 went from 1.04 to 0.28 ns a row. Other CPUs use the plain loop.
- **A branch in the lookup.** I had written it without one, out of habit, and it took 2.6 ns a row. New signatures
  are rare after the first chunk, so the branch predicts well. The branch-free loop remains for when they are not.
- **No hashing for a partial's first block** if its keys are plain fields, since distinct codes are distinct keys.
- **Loops with no calls in them.** The rare case leaves the loop and re-enters it.

## What did not

Q5 and Q6 wait for memory: a lookup in a table of 900,000 keys misses the cache three times. Keys are looked up
256 at a time, each step for all of them before the next, so that the misses overlap. I expected huge pages to
help in a VM, and tried `madvise` on the tables: Q6 took 26-30 ns a row with it and 28-30 without, so it is not in.
Each worker also has its own table, and merging those costs over 100 ns a key. Sharing out keys among workers
by hash would avoid that, and was not built. [Numbering values once per node](distinct-counts.md) came after the table above, and
changes its Q5 and Q6.

Whole queries cost more than the table says. `bench/peers --systems shardlog`, 20 million events, all processes counted, on three
cores with a load average above 1,000, one run at 96e730f, CPU in ms: Q1 18, Q2 265, Q3 74, Q4 757, Q5 651, Q6 907, Q7 10, Q8 4.9.
That Q4 is about twice the 355 ms that ClickHouse took on a quiet day. The dataset lay on two nodes, so half of its values were sorted and sent.

## The standard load's own mix

`BenchmarkStandard` runs one tenant's 156 repeating queries over its real events. Its profiles showed what the queries above hide:

- A few late events stretch every fresh block past the window, so each scan began by testing times, kept 98% of the rows one at a time, and left
  the filter rows with gaps. A filter that can't warn now goes first, and dense matches become rows eight at a time, from a table (4d7abe8).
- On 130 rows, a fifth of the time went to finding fields in the header and a sixth to a binary search for the window's codes. Fields are now found when
  first needed, by a byte of hash (73cf1eb), and the codes by division.
- A chunk in one time bucket has one group, and needs no lookups. A block in one bucket needs no time column at all, which this benchmark,
  with its columns decoded, can't show.

Microseconds for one query over one block, at 0349af7 and e5a31b6, which also has other changes to percentiles and top N. Each is the best of six
alternating runs on one core, at a load average of 40. Single runs differed by up to twice, so only the first two gains of the first column are sure.

| Block | Into a running result | A new partial, scanned and frozen |
| --- | --: | --: |
| Fresh, 130 rows | 2.8 to 1.9 | 10.7 to 11.7 |
| Fresh, 1,000 rows | 5.3 to 3.3 | 9.8 to 9.4 |
| Compacted, 3,000 rows | 9.3 to 8.7 | 19.9 to 18.8 |
| Compacted, 100,000 rows | 190 to 173 | 268 to 252 |

We had suspected the fixed costs: a SHA-256 for each dictionary, and some 25 allocations for each partial. They are most of the second column's first row, and were left, because a
node pays them once for each query or worker and not for each block. In a profile of two query nodes under the standard load (150,000 events/s,
three shared cores, one minute), scans were 56% of the time, nearly all of it over compacted blocks, and no function had over 5%. What is left to gain is in scanning a row fewer times.

## How it is checked

Generated queries over generated events are compared with a row-at-a-time reference, rows and warnings both, with the
events cut three ways and merged by every route. `-datasets 120` passes. Of ten faults that I then planted,
the tests missed one, in `max` of integers past 2^53, which now has its own case.

## Widening by vectors

Turning a column's codes into int64 was 15% of Q2, Q3, Q4 and Q6 together. It now has an AVX2 loop, and it and the range tests prefetch 4 KiB ahead. On two virtual machines, two runs each and not in turn,
Q1 went from 0.20-0.25 to 0.17-0.19 ns a row and Q2 from 6.3-10 to 5.1-5.7. The others were within the noise, which was large.

The goal of 4 times ClickHouse on Q1 to Q8, with none under 1.5, is **not reliably met**. `bench/peers --systems shardlog,clickhouse`, on two cores of a busy machine and against its LZ4 table alone, gave 4.3, 3.1 and 3.5.
The worst was Q8, at 2.0, 0.9 and 1.5. Q4 (1.7 to 2.1) and Q6 (2.4 to 3.1) wait for memory. Q7 and Q8 take 4 to 10 ms of CPU, of which 0.8 ms is what any query costs: HTTP, two nodes and a round of the log.
