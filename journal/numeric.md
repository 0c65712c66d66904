# A real numeric

What PostgreSQL computes as `numeric` is computed by `internal/base/numeric`, and no longer imitated in float64 ([RB1](bugs/rb1-what-rounding-still-decides.md)).

**Problem.** Fifteen files carried bounds on float64's error through each plan, and refused a statement where rounding might decide it. They refused four in ten statements of one generator, and 82 of about 2,000 ties of recurring decimals still differed.

## Options

| | |
| --- | --- |
| More rules over float64s | Two were built and lost: RB1's page has their figures, and the proof that no such rule can close the rest. |
| `math/big` throughout | Not built. RB1's page put it at a hundred times the cost of a quotient. |
| 128 bits, and `math/big` past them | **Chosen.** A prototype divided and summed at 8.5 ns a row. |

The change removed 3,603 lines of product code and added 3,076. That is less of a saving than the 1,800 expected, because a delete that is already in a log keeps its meaning: about 1,000 lines of the imitation remain as `sql/legacy*.go`.

## Against PostgreSQL 15

`test/reference` on new seeds: `-seed 81000 -seeds 45`; `-recurring -seed 82000 -seeds 30 -compositions 1200`; and `-queries 5000` with seeds 83001 to 83006, which also ran the comparisons through views.

| Statements | |
| --: | --- |
| 100,431 | agreed |
| 0 | differed in silence, or were refused over rounding |
| 42 | differed with a warning. All were whole values in a `float8` column, which count as `bigint` here since fields have no declared type. |
| 131 | were refused for other reasons: 80 for patterns, 41 for `json`, and 10 for a `/` that does not truncate |

## What it costs

`go test ./internal/engine -bench LargeBlocks -large-blocks 2`, the `scan` case, in ns a row. ab18a17 and 1f7f768 alternately, on one core of a busy Xeon.

| Query | ab18a17 | With `numeric` |
| --- | --- | --- |
| Q1, a count | 0.26, 0.25, 0.23 | 0.25, 0.25, 0.29 |
| Q2, by minute and service | 10.3, 7.5, 6.2 | 7.9, 7.5, 7.2 |
| Q4, a percentile | 9.5, 7.4, 7.9 | 9.2, 9.5, 9.8 |
| `avg(bytes)` and a ratio, by group | 9.7, 7.9, 7.5 | 6.7, 9.9, 6.5 |
| `WHERE bytes * 100.0 / status > 700.3` | 25, 21, 20 | 21, 20, 22 |
| `sum(bytes * 0.001)` | 33, 32, 34 | 52, 51, 58 |
| `sum(bytes / 3.0)` | 42, 32, 37 | 91, 106, 68 |
| `sum(bytes / 1024)` | 34, 28, 29 | 145, 160, 151 |
| `GROUP BY floor(log(2, bytes))` | 7, 10, 6 | 253, 180, 205 |
| A percentile of `bytes / 1000.0` | 32, 35, 33 | 435, 529, 425 |

Queries with no numeric in their scan are level, within this machine's noise of a fifth. The prototype's 8.5 ns was not reached. The last row is the worst, and merging its kept states costs 118 ns a row where it was 0.2.
The planner can't divide after the percentile: PostgreSQL picks a quotient's scale by its operands, so division does not keep the order of integers of 17 digits.

The engine now does so for each block whose integers are from 0 to 10^12 (agg/scaled.go), and likewise adds up before it multiplies, or divides by a constant that leaves no term rounded.
Once, on a busy EPYC: `sum(bytes / 1024)` went from 122 ns a row to 25, `sum(bytes * 0.001)` from 46 to 22, and the percentile from 640 to 10. `sum(bytes / 3.0)` and the logarithm are as they were.
