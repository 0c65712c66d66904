# GAP1: A gap's answer fired an alert that rows, since removed, had kept quiet

- Status: fixed; the rest is open
- Kind: wrong answer
- Found by: a model's outside test of the fix for [LST3](lst2-lst4-a-gap-is-evaluated-on-rows-that-never-were.md), in no release
- Tests: `TestAGapsEvaluationFiresNothingThatRemovedRowsKeptQuiet` and `TestAGapsEventsFireBesideDeletes` in internal/alert, `TestIsMonotonic` in internal/sql/inspect
- Cost: after a removal, an alert that only the gap has becomes `unknown` for a rule with a ratio, an average, a join, a subquery or a limit

**How it showed.** A rule fires where errors outnumber successes. The query nodes pause for 3.6 s, and a service sends 1 error and 9 successes. The successes are deleted once they have left every window. The alert fired and resolved, in 9 of 9 chances. So did `host NOT IN (SELECT host FROM allowed)` when the list was replaced.

**Cause.** If the window had no end of its own, the gap's answer was checked only against the same window with all later events. That assumed that later rows take the place of removed ones.

**Fix.** What decides is the rule, and not its window. A removal can cause a false firing only if more rows can take a row from the answer. `inspect.IsMonotonic` knows the plain case in which they can't: a filter on one dataset, whose groups are kept for a high `count` or `max`, or a low `min`. Any other rule fires from a gap alone only if its datasets have had no removal since the last answer that was on time. A monotonic rule whose window has an end now fires beside deletes too, where it said `unknown`.

| Option | Why not |
| --- | --- |
| `unknown` after any removal, for every rule | The commonest rules would lose a gap's alerts beside frequent deletes |
| Spare deletes whose times miss the window | Most deletes name a user or a service and no time, and a replacement takes everything |
| Count `sum(x) > n` as monotonic | `x` may be negative |
| Count a join as monotonic | A replacement also brings rows, and a lookup table is read as it is today |

**What is left,** by reading only. A gap reads a lookup table as it is today. So a row that was added to one since, with no removal, can fire an alert that no moment had. No fix was tried.
