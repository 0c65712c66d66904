# Resolving names once

The plain planner, `relational` and `inspect` shared their rules for names, but each worked out for itself what is visible where. `inspect` did so for `WITH` three times.
Parsing also walked a tree up to five times by protobuf's reflection, which was half of its cost. A profile [under the fault checker](bugs/k8-checker-under-race-on-four-cores.md) had parsing and planning at 14% of query nodes' time.

## Options

| Option | Verdict |
| --- | --- |
| Plain statements through `relational` | Not built. It types every expression before the planner does, and asks for a dataset's fields for `*`. Both make a first query dearer. |
| A rule's keys from the bound query | Not built. It would remove 550 lines. But a binder needs the fields, and would accept a rule whose labels could change as fields appear. |
| **One pass in `parse`, with no fields known** (d0bc4d26) | Chosen. Its result is kept with the tree. |

`parse/resolve.go` gives each `SELECT`, `ON` and function in `FROM` its scope, each name in `FROM` its `WITH` query, and each dotted name its item and column. It refuses no name, so errors come in the same order.

What only the known fields can tell stays with the binders: which dataset has a bare name, and whether `http.status` in a dataset `http` is one field.
`inspect/lookups.go` still matches names anywhere in a statement, on purpose: in doubt a dataset is no lookup table.

## Cost

The median of five runs of each build in turn, on two cores of a busy AMD EPYC. The slowest is in brackets. The panel has 250 characters and a dotted name, and the join two `WITH` queries.

| | µs before | After | Under `-race`, before | After | Allocations |
| --- | --: | --: | --: | --: | --- |
| Parse a short query | 67 (69) | 45 (50) | 292 | 150 | 116, 126 |
| Parse a panel's template | 291 (347) | 154 (201) | 2,067 | 818 | 1,190, 359 |
| Parse a join | 275 (303) | 164 (203) | 1,562 | 529 | 940, 391 |
| Make the panel's kept plan, which no longer copies the tree | 107 (165) | 72 (97) | 1,041 | 516 | 767, 510 |
| Plan the panel | 53 (87) | 66 (83) | 436 | 461 | 437, 415 |
| Plan the join | 88 (103) | 147 (149) | 507 | 570 | 931, 898 |

The last looked dearer, but eight longer pairs gave 129 and 126 µs. So planning costs the same, and its profile is flat. No cluster's CPU was measured.

Most of what is left is the parser's protobuf. Its tree takes 124 µs for the panel, and the same as JSON text 18. Reading that would need a decoder of our own, which was not built.

## Sameness

Both builds read 100,864 statements that were recorded from the tests, 57,635 generated to have clashing names, and 30,045 mutated ones.
A program compared plans, fragments, `EXPLAIN`, rows, warnings, errors, calls for fields, parameters' types, rules' keys, backtests' texts, and deletes in all five dialects. It was not kept.
It caught two slips: `d.*` taken for a field's name, and the scope of a first `WITH` query.

The recorded statements were all the same. Among the others, no plan, answer or query's error differed. These did:

- A rule's keys, where they had disagreed with its answer's names ([NM5](bugs/nm5-keys-by-a-scope-of-their-own.md)).
- What `inspect` says of some statements that can't run, such as one whose `WITH RECURSIVE` repeats a name.
- Past 32 million dotted names times items of `FROM`, a statement is now too complex at once, since no meter can stop the resolver.

## Size

`sql`, `relational`, `shard` and `writer` had 40,786 lines at ab18a17, tests aside, and 40,770 before this. The resolver added about 40 more than it replaced, and [NM6](bugs/nm6-keys-of-grouping-sets.md)'s fix as many.
One `sql.Map` for some 25 loops brought that to 40,779.
