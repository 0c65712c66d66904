# DIA3: `time - $1 > interval '0'` held for the time that was just read

- Status: fixed
- Kind: wrong answer
- Test: `TestATimeThatWasReadBackIsNoDistanceFromItsEvents` in internal/query

**How it showed.** On the PostgreSQL port, [U2](u2-times-read-back.md)'s fix covered comparisons of times. A difference still had the nanoseconds that the port cuts.

**Fix.** Where the difference between a time and a constant of whole microseconds is compared, the time is cut first (`differenceAsShown`). We feared that this would hide the bound in `$1 - time < interval '1 hour'`, but the cut only rises, so the planner solves it as before.
