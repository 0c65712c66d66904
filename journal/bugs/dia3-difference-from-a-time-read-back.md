# DIA3: `time - $1 > interval '0'` holds for the time that was just read

- Status: open
- Kind: wrong answer
- Test: `TestATimeThatWasReadBackIsNoDistanceFromItsEvents` in internal/query is expected to fail

**How it shows.** On the PostgreSQL port, [U2](u2-times-read-back.md)'s fix covers comparisons of times. A difference still has the nanoseconds that the port cut.

**Workaround.** Compare the times themselves, as in `time > $1`.

**Why it is open.** Cutting the time before a subtraction would hide the bound in `$1 - time < interval '1 hour'` from the planner, unless that learns to see through the cut. That was not tried.
