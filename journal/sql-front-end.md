# The SQL front end

All figures are from a shared machine that was busy with other builds and tests; runs of one benchmark differed by up to 1.7x.

## PostgreSQL's parser, behind a guard

The contract is "what a PostgreSQL user would type works", so we use `pg_query_go` instead of writing a grammar. A hand-written parser was not built or measured.
The price is 160 to 260 µs for a dashboard query, guard included, against 47 to 74 µs for `Bind`. So a `Statement` is parsed once and bound many times.
The larger price is that it is C, written for clients who have logged in to their own process:

| Input | Unguarded | Guard |
| --- | --- | --- |
| `a+1+1+…`, no brackets | 4,096 terms: 69 ms. 20,000: 411 ms and an error. 100,000: **SIGSEGV** | at most 4,096 tokens that can deepen a tree |
| `+-+-+-…`, 800 KB | the scanner rereads the run for each token, and can't be cancelled | bound the sum of squared run lengths: refused in 3 ms |
| a NUL | the text ends there, so a delete would lose its last `AND` | refused |
| a name past 63 bytes | silently cut, and ours may have 256 | a stand-in is parsed instead |
| `user`, `group.id` | the login's name; a syntax error | quoted before parsing |

Counting brackets is no guard, since chains such as `a::t::t…` need none. An estimate of the true depth would have to follow the grammar (`BETWEEN`'s `AND`,
`UNION`, `JOIN`), so we count tokens, which is safe whatever the grammar does.

My wrong guess was that the scanner is linear, and so safe to run first as the guard. A list of hostile inputs, timed one by one, hung there; no fuzzer would have
grown an input that long. The same list found that RE2's "linear time" is the pattern's size times the text's: three queries over `repeat('a', 1000000)` or a tenth of it ran
past 4 s while being planned. Patterns now have a work bound. The worst inputs left take 1.0 s to refuse (a 95,000-item list under 4,000 casts) and 1.6 s (`regexp_replace`).
One evaluation still can't be interrupted, and an expression may hold many slow calls.

## One evaluator

`Expr.Eval` is the only definition of what an operator means. It folds constants, runs deletes and is the engine's slow path. It can't fail, since a delete in the log
can't be refused: wrong types give NULL and set a bit that names the expression. It does not allocate for comparisons, arithmetic or `LIKE`. `ms / 1000 + status` took 60 to 83 ns
through the general dispatch, and takes 28 to 33 ns with a short cut for plain numbers. A filter of four terms takes 170 to 310 ns, so the engine is right to call it per dictionary entry.

Values are canonical (`1.0` is the integer 1), so `==` is equality and no answer can depend on how a block stored a number.

## Time ranges by bisection

A sliding window shares cached results only if its bounds are out of the fingerprint. Users write them in many ways: `time::date = …`, `now() - time < …`, `extract(epoch FROM time) > …`.
An inverse for each function would be one more definition to keep in step, with an off-by-one at each end. Instead the planner knows only which functions never fall, and finds the ends by bisection
with `Eval`, so range and filter agree to the nanosecond by construction. Adding months is left out: it is not monotonic.

Grafana's `floor(extract(epoch FROM time)/300)` is computed in integers. A float64 holds today's epoch to 238 ns, which would move an event from the end of a bucket into the next.

## Choices that have no right answer

- `logs.level` in dataset `logs` is the field `logs.level`. Trying both readings would be silently wrong where both exist; this way is NULL with a warning.
- `GROUP BY time` beside `… AS time` groups by the field, as PostgreSQL does, though it is rarely what was meant.

## What the checks found

- **PostgreSQL 15** gave the expected values of 213 expressions (`internal/sql/testdata/postgres.txt`). Two more were dropped: one uses newer syntax, and `power(2, 0.5)` has a digit fewer in `numeric`.
- **DuckDB and `math/big`**, 150 queries per seed, each over three ways of cutting the events. The default 8 seeds passed at once; 200 did not. `avg` divided the rounded sum, and was over
  one unit in the last place from the true mean in 14 of 30,000 queries. It now corrects for both roundings (c2ee324). Since then 500 seeds show no difference, apart from three queries that DuckDB itself failed to
  bind (`split_part`), which agree when spelled another way.
- To see that this test can fail, four bugs were planted: `>` as `>=` in the time range, `NOT IN` ignoring NULL, a last-place error in wide sums, and `\_` as a wildcard. They failed 7, 8, 7 and 2 of the 8 seeds.
- Fuzzing found nothing, in 1.6 million mutated texts and 1.3 million generated expressions. That is under four minutes on three cores.

## One parse for a dashboard

Panels write new times into every text, so each missed the statement cache on every node that it reached: 167 µs to parse, against 37 to bind. `Form` now
blanks out what looks like a quoted time (5114902). Finding literals properly would take PostgreSQL's scanner, which is C too, or a second scanner to keep
in step with it. So it guesses, and the one parse checks that each blank came out as a whole constant. Times written as numbers still miss.

It hardly shows in `bench/peers`, and nor did reusing the answer's buffer. The sliding Q2 and Q3 took 43 to 55 and 32 to 54 ms of CPU over five runs on a shared machine, with and without
that. A query's fixed costs were not the bulk: finishing Q2's 3,000 rows was 5%, while the query nodes switched threads about 200 times a step, mostly over fresh blocks, I guess.
