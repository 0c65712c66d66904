# Splitting `sql`, and sending fragments

`sql` was 18,300 lines in one package. Three places resolved names. A composite statement printed its scans as SQL, which its coordinator and every leaf parsed again.

## The split (160c7127)

A program assigned each declaration to the lowest package that its uses allow, and rewrote the references. The typed plan kept the name `sql`, so the engine and the views did not change.

| Package | Lines | | Package | Lines |
| --- | --: | --- | --- | --: |
| `sql` | 4,100 | | `bind` | 6,700 |
| `parse` | 1,500 | | `planner` | 600 |
| `functions` | 3,100 | | `inspect` | 1,000 |

It cost about 500 lines of imports, and some 300 names became exported. The old dialects' evaluators stay in `sql`, since they call back into `Eval` at every node.

## Fragments (e38cb9f7)

| Option | Verdict |
| --- | --- |
| Typed expressions | Not built. A call's function is a closure over its constants (a pattern, a zone, a unit), so each would need a second constructor. |
| The parser's protobuf | Not built. Its field numbers belong to one version of the parser, and a build can't link two. |
| **A resolved tree in our own encoding** | Chosen. Each node still gives it types, once, and keeps the plan. |
| The same for plain statements | Not built. The client's text is not printed back, and it is the key that priorities and the list of repeating queries go by. |

The parser flattens `(a OR b) OR c` and folds `-5`. A fragment must too, or a merged subquery gets another fingerprint and misses its saved slices.

`BenchmarkWrapped`, three runs each in turn on four cores of an AMD EPYC, before and after that commit (with a list's parameters in one allocation each):

| Statement | µs before | µs after | Allocations |
| --- | --- | --- | --- |
| Plain | 335, 474, 314 | 440, 365, 351 | 433, 430 |
| In a `WITH` | 422, 559, 365 | 389, 350, 340 | 571, 478 |
| With `now()` | 563, 684, 540 | 574, 357, 442 | 896, 474 |
| With a quoted time | 491, 457, 520 | 552, 338, 461 | 712, 522 |
| Never seen before | 1,322, 1,271, 1,301 | 1,281, 808, 1,097 | 2,066, 1,712 |
| `IN` of 1,000 values | 4,211, 3,981, 4,117 | 5,522, 3,585, 5,086 | 13,192, 12,178 |

The times are noisy. Four more pairs of the last took 18.1 and 17.2 CPU-seconds in all. Scans with `now()` gain because their alias had kept their plans from sliding.

**What failed.** The fragment first followed a request's parameters, which are read to the end. Every other node refused the request, the coordinator read all shards itself, and 13,000 statements still agreed with PostgreSQL. Two tests of held snapshots caught it.

## Names

The rules for names were first moved to one place, with 10,498 real and mutated statements the same before and after. Later [one pass came to resolve them](one-resolver.md).

## Sameness

13,041 statements, from `test/reference`, `test/composite` and the pinned corpora, were planned by f42164c and by this build: plainly, through `relational`, and as deletes in all five dialects.
Fingerprints, ranges, expressions, warnings, errors and rules' keys were identical. The program was not kept. Three things do differ:

- `EXPLAIN` brackets and spaces some conditions otherwise.
- A scan is no longer held to the parser's 4,096 operators, only to the planner's limits.
- A rule's key finder now names `t.x[1]` and `(SELECT x …)` as the answer does.

## Assertions

A query's plan is checked as it is made, and a log node checks one replica's state at each tick. A shard's machine is not checked in production: every replica would stop at the same record, for good.
