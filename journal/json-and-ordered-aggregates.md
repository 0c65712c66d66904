# JSON, arrays, zones and ordered aggregates in the engine

## The problem

JSON operators were what most often blocked public dashboards' queries. They, and the missing aggregates, run for each row, so they must be pushed down and cached
like the rest. The engine knows six types of value and aggregates of one argument.

Figures are from `BenchmarkSmallBlocks` in `internal/engine`, on one core of a busy machine. A count and an average by minute and service take 14 ns a row there.

## Objects that are not stored

`{"attrs": {"k": 1}}` is stored as the field `attrs.k`, and the planner knows no schema.

| Option | Why not |
| --- | --- |
| Turn `attrs->>'k'` into `attrs.k` | `attrs->'user'` would be silently NULL when `user` is an object, as would every string that holds JSON. |
| Fetch the known fields, and plan over those with the prefix | A round trip to every shard, a new fingerprint for each new field, and a race with a field that arrives meanwhile. |
| **A slot that the scan fills from all columns with a prefix** | Chosen. It is a pure function of the event. A block with no such column treats it as absent, so a path to a scalar is still evaluated once for each distinct value. |

JSON stays text, in the form that `jsonb` is written in, so `::text` is free and equal values group together. A tree would take some tens of times the memory of a hostile value.

## Aggregates

Three new states serve about thirty aggregates, which the planner writes as expressions over them. The layer above the engine so needed only one new accumulator.

- **Moments.** Welford's method gives bits that depend on the order of rows. Splitting each square into two floats would reuse the exact sum, but fails where a square
  overflows or an integer passes 2^53. A long integer that holds only the digits its addends reach has neither limit: 28 ns a row for `stddev`. `corr` takes 175,
  because each pair is packed into a string first.
- **A multiset** of entries that begin with their sort keys: 124 ns a row for `string_agg(DISTINCT …)`.
- **The latest value** is just `min` of such entries. That took 273 ns a row. Passing on only the rows with their group's best time so far brought it to 6.7.
  It applies only where the entry is made of plain fields, since otherwise the warnings would depend on which rows were skipped.

None of the first two can subtract, so a delete makes their cached results be scanned again.

## Zones

Go prefers the host's zone database to its embedded one, and two nodes that disagreed would cache different buckets. So the binary reads only its own copy.
Each zone knows the step at which its offset can change, which is an hour for Berlin. A local day is then worked out once for each such step, and costs 4.5 ns a row.
