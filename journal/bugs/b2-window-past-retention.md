# B2: A window longer than the retention drew no warning

- Status: fixed
- Kind: wrong answer
- Test: `TestAnAnswerSaysWhenItsWindowReachesExpiredEvents` and `TestABoundOnAGroupedSubquerysTimeIsItsWindow` in internal/query

**How it showed.** A count over 30 days on 14 days of retention gave 341 in place of 642. Only the page said why.

**Cause.** The answer had each shard's expiry, and left the comparison to the client.

**Fix.** The coordinator compares each scan's lower bound on time with it, and warns. `Answer.Windows` gives the same to rules. A shard does not know whether its expiry has removed anything, so the warning comes also for a young dataset.

A bound outside a grouped subquery, as in `WITH daily AS (…) SELECT … WHERE day > …`, at first drew no warning, because the scan never saw it. The planner now copies it into the scan (`boundTimeBeforeGrouping`).
