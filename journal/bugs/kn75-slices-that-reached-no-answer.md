# KN75: A planted double count in slices was missed on a busy machine

- Status: fixed
- Kind: gap in the tests
- Found by: a run of the checker's planted bugs
- Test: `TestViewsAreBuiltFromSlicesWithoutReadingABlock` in internal/query; `TestPromisesOfSavedSlices` in test/check, with `SHARDLOG_CHECK_BUGS=1`
- Cost: a look at the history of each pane of an answer

## Cause

The run's record is gone, so this comes from reading the code. "A slice's blocks are scanned as well" spoils only panes that are built from a slice, and shows only if such a pane gets into an answer.
The run was trusted because `slice_saved` and `slice_read` were above zero. But `slice_read` counts fetches: also those that merge slices into wider ones, and those of builds that the next restart cuts short.
On a busy machine builds are slow, queries scan for themselves or time out meanwhile, and the node's own audit does not run. So both counters can rise while no answer rests on a slice. The test itself required neither.

## Fix

`query_view_events_total{event="slice_served"}` counts the results that had such a pane. Every run that is meant for slices requires it and `slice_repaired`, and otherwise fails as `valid-run`.

## Runs

With the bug planted, on six busy cores, 2,780 slices were read, only 90 results rested on one, and the checker found 63 wrong answers. Without it a run passed, with 773 and 341. A run for coding had 111 and 6. The miss itself was not reproduced.
