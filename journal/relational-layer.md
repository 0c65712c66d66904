# Joins, subqueries and windows above the engine

Of 624 public dashboard queries we accepted 168. After JSON operators, what blocked the rest was `WITH`, subqueries, windows and joins.
The engine was to stay as it is, so they needed a layer that works on its results. [docs/composite.md](../docs/reference/composite.md) says what that does.

## DuckDB, or our own

Both were handed the same scan result (a time, a service, a count), on one thread of a busy machine, once each
(`go test -C test/differential -bench Layer`). DuckDB's times include loading the rows and fetching the answer. A memory limit is a setting of a whole
DuckDB database, so a limit for each query needs a database for each.

| Rows | Query | Ours | DuckDB, shared | DuckDB, one for each query |
| --- | --- | --- | --- | --- |
| 300 | `WITH` alone | 0.10 ms | 2.7 ms | 53 ms |
| 300 | `lag` | 0.50 ms | 4.9 ms | 50 ms |
| 300 | self-join and sum | 0.39 ms | 5.0 ms | 53 ms |
| 300,000 | `WITH` alone | 59 ms | 171 ms | 233 ms |
| 300,000 | `lag` | 688 ms | **251 ms** | 276 ms |
| 300,000 | self-join and sum | 544 ms | **172 ms** | 197 ms |

A cached aggregation takes 1.7 ms through HTTP, and wrapping it may add a tenth. DuckDB adds 160% at best. It is three times as fast on large inputs, which a dashboard's aggregations are not.

The other criteria were tried with `go test -C test/differential -run AsTheLayer -trial -v`, once, on a very busy machine. DuckDB had whole tables with PostgreSQL's column types, which is its best case.

| | DuckDB | Ours |
| --- | --- | --- |
| Meaning: the 195 written statements | 159 agree with PostgreSQL, 4 differ silently, 32 are refused. With two settings and five macros: 168, 6, 21 | 195 agree |
| Meaning: 249 one-line idioms, picked from those that we get right | 130, 15, 104. With the macros: 132, 17, 100 | |
| Exactness: 200 sets of 1,000 latencies, forwards and backwards | `sum` is not the exact sum in 185, and depends on the order in 187. `stddev` depends on it in 177, and `fsum` in 1 | exact, by construction |
| Mixed types: eight statements over `200`, `200.0`, `2.5`, `"200"`, `"abc"` and `true` | Follow the contract: 2 as `VARCHAR`, 2 as `JSON`, 3 as `VARIANT`, 4 as a `UNION` | they are the contract's rules |
| Cancelling a join, a sort, and calls on long strings: the median of five overruns | 1.0 ms, 1.3 ms, **3.3 s** | 0.5 ms, 1.6 ms, 0.8 ms |
| Isolation: 1,000 small statements in a database of 128 MB, beside four that outgrow it | **19 failed** (0 alone); p99 7.8 ms (3.7 alone) | each statement has its own budget |
| Memory | The limit held. But it is outside Go's heap and our budgets, and is for a whole database | |
| Size of a stripped test binary | 89 MB | 32 MB |

DuckDB came nearer than I had guessed on the written statements: 86%, against a bar of 95% with no silent difference. Most refusals are missing names, which more macros would add. The silent differences are the trouble:
`generate_series` in a select list gives one list and not rows, `count(t.*)` counts a row that an outer join left NULL, and `~` must match the whole string. Two of the idioms that differ are only the trial's way of reading a UUID.
The macros for JSON mended refusals and turned some into wrong answers, and `integer_division` truncates `sum(n) / 1024`, which PostgreSQL does not.

Every scalar function would have to be a callback into Go, or mean one thing in a scan and another above it. So we wrote the layer, and package `sql` evaluates all of its expressions.
The trial and the benchmark stay in the tests. DuckDB was never wired into a node.

## One position for each shard

- **All plans in one request** needs no state. But `IN (SELECT …)` needs its values before the next scan can be written. One could send both and retry until the values
  stop changing, which under steady ingest they never do. Not built.
- **Reading at a given position** would let any node answer, but every node would have to keep old states of every shard. Not built.
- **Held snapshots** won. The first node to read a shard keeps its snapshot, with all of the statement's datasets, and later scans are sent there. The coordinator compares
  positions and starts again if they differ. Safety rests on that comparison alone, so losing a hold to a crash, a hedge or a limit only costs time. A statement with one scan holds nothing.

My first draft counted on routing to send each scan to the same node. That would have starved statements as soon as two kinds of request were routed differently, so replies now name their holder.
With holds and the comparison both taken out, the checker reported 93 torn answers in 15 s. With them, under kills and pauses, 673 of 729 such statements were answered (plain reads: 2,687 of 2,904), all exactly.

## Sending less

Scans go down as SQL text, so the engine, its caches and its messages know nothing of this layer. PostgreSQL's deparser is a call into C, so a small one is written in Go.

A row carries the number of events that it stands for, and joins multiply those. So a dataset in a join is an ordinary cached aggregation by the columns that the join needs.
`sum(ms)` still needed each different `ms`, and at 1.1 million events that is 422. Adding up sums that are already rounded would break the promise of exact sums, so the scan sends the exact one (`partial_sum`).

## The cost of wrapping

Median latency against the bare aggregation, asked in turn 2,000 times (`go test ./test/composite -bench Wrapping`; 500,000 events, about 75 rows, two runs each):

| | Bare | In a `WITH` | Under `lag` |
| --- | --- | --- | --- |
| Planned at each run | 1.8, 2.0 ms | +12%, +11% | +21%, +18% |
| Plan kept, and sorting without a call to the context for each comparison | 1.6, 1.7 ms | +4%, +4% | +9%, +8% |

I had guessed that planning would take 20 to 50 µs. It took about 100. At first a plan was kept only for the same text and parameters, and only if nothing above the scan used `now()`, a join or a
subquery. So Grafana, which writes new times into each text, always paid the first row's price. Three changes removed those conditions:

- **Times are filled in late.** The plan is kept under the statement's form, which has blanks for quoted times, and the scans' text is written again at each run. The plan is dropped if such a time was compiled
  above a scan, or if two times that were equal no longer are, since equal expressions are bound as one. Making the times parameters would have been simpler, but `GROUP BY` could then not have matched its keys.
- **`now()` is a register** above the scans, and a constant only where it must be one.
- **Joins and subqueries forget their rows** when the plan is put back.

Before and after, alternately, three runs of 1,000 turns each on a quiet machine. The bare statement took 2.2 to 2.6 ms.

| | Before | After |
| --- | --- | --- |
| New times in the text, in a `WITH` | +10.1 to 10.5% | +3.7 to 5.4% |
| New times in the text, under `lag` | +16.6 to 17.6% | +8.6 to 10.6% |
| `now()` in a filter above the scan | +11.6 to 15.4% | +2.9 to 4.4% |
| The same text, under `lag` | +6.2 to 9.4% | +8.9 to 10.3% |
| Eight scans in a `UNION ALL`, against one | 2.8 to 3.2 times | 1.94 to 1.97 times |
| Two scans | 1.28 to 1.29 times | 1.31 to 1.35 times |

The fourth row got worse, because a text that had not changed was now written again too. That is now skipped, and a window sizes its buffer by its last run. With those two, on a busy machine
where the bare statement took 1.3 to 1.5 ms, three runs gave +3 to 7% in a `WITH`, and +8.5 to 12% under `lag`. **So a `WITH` meets the goal of a tenth, and a window is on the line.** What is left is
the window's own work, about 60 µs for 77 rows with warm caches, on top of what any composite statement pays for its turn on a processor.

A statement is still planned at each run if it names a column without saying which of several tables has it, uses `*` over a dataset above the scan, or has a changing time in `generate_series`.

## Scans together

Scans ran one after another, since operators pull their rows. Now those whose text needs no other's result are made at the start, up to eight at once.

- **All at once** would have two first reads of a shard take two snapshots, and under steady ingest the statement would restart nearly every time. Not built.
- **Have the node hold the first snapshot for both** would save one more round trip. But the two requests can be hedged to different nodes, and restarts would then rise just when nodes are slow. Not built.
- **Rounds** won. In a round only one scan may read a shard that is not held yet. Two scans of one dataset gain nothing, and any more take two round trips in all.

A scan that is too large beside the others is made again alone if it is needed, so running them together refuses nothing that fitted before. Later scans that wait for a subquery's values still go one at a time.

## What testing found

- 195 statements written for real purposes all agree with PostgreSQL 15. Of 35,000 generated ones, two differed, and both are PostgreSQL's fault: under grouping sets it does not sort by a key
  that `WHERE` has made constant, though the key can be NULL there. The generator now leaves that out.
- `SELECT *, * FROM previous`, two hundred times over, took all of a node's memory while planning. I had bounded every walk of an expression and forgotten the lists of columns. Hostile texts are now a test.
- A partial answer with two grouping sets waited for the same dead shard twice, and timed out.
- asyncpg asks about any array type that it does not know, with a recursive query that itself takes and returns `oid[]`. Describing those as `bigint[]` made it ask again for ever.
