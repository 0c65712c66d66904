# Putting Prometheus's engine behind SQL's guards

The engine counts the values that it holds, but not the room that it makes for them, nor labels. It takes all of a series' windows at a stretch, and never offers its processor back. So one query could outlive its timeout by minutes, or take gigabytes ([BND3](bugs/bnd3-promql-past-its-timeout.md), [BND5](bugs/bnd5-made-series-not-charged.md)).

## Options

| Option | Outcome |
| --- | --- |
| Weigh each function, and refuse what can't be stopped in time | Not built. A second of `quantile_over_time` is an ordinary panel |
| Evaluate a range in pieces of steps | Not built. The engine's order of groups and its check for equal labels go by the whole range ([EXT2](bugs/ext2-reused-steps-change-an-answer.md)), and a subquery inside one step is as long as any range |
| A context that yields in `Err`, as SQL has | A wrong guess. The engine wraps it in `context.WithTimeout`, whose `Err` never asks its parent |
| A copy of the engine | Not built. It would have to follow each release of Prometheus |
| The engine's tracer and its table of functions | Chosen |

## What was built

The engine makes each node's context with OpenTelemetry's global tracer. Shardlog traces nothing, so it installs a tracer that returns a context which yields. `TestTheEnginePausesAtEachStep` fails if a newer engine stops doing that.

The table of functions is exported. Each entry is wrapped, and finds its query's watcher just past the end of the call's arguments. That gives a turn between any two windows. A function that passes its argument through shows a watcher all of a vector before its consumer gets any. An operation that can give more than it takes so pays first, for the series that it really will make. A bound from the selectors alone would refuse ordinary joins, since it must allow for every pair.

Passing a range through costs about as much as an operator, and leaves its series in any order. Joins and `count_values` did that already. `label_replace`, `label_join` and `topk` did not, so they are left to the engine wherever a bound shows that they are small.

Memory is still charged once for each series, though an operator holds its input and its output together for a moment. That is a factor of two at most, and no longer one that a query can choose.

## Cost

These are medians of 15 range queries with `no-store`, in milliseconds, over 2,000 series and 361 steps. The old and the new build took turns on three cores of a busy machine.

| Query | Before | After |
| --- | --- | --- |
| `sum` of a selector | 43, 33, 45 | 47, 49, 49 |
| `sum by` of a `rate` | 164, 177, 151 | 180, 186, 176 |
| `sum` of a small `label_replace` | 164, 176, 171 | 181, 183, 142 |
| A join with `group_left` | 538, 531, 543 | 664, 948, 699 |

A join with `on` or `ignoring` pays most, since both its sides are passed through. A large `label_replace` was not measured.
