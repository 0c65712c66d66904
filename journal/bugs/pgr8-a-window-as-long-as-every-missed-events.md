# PGR8: A window as long as `every` missed late events

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAnEventThatIsSavedWithinHalfAWindowIsSeen` in internal/alert, and the checker's `--also windows`
- Cost: a rule whose window is under two periods is evaluated twice as often

**How it showed.** A rule ran every 10 s over the last 10 s, and events came 2 s late. Of 60 failed jobs, 11 or 12 never fired.

**Cause.** An event that was saved just after an evaluation, and dated just before it, was in no window.

**Fix.** Each answer has [a reach](../rule-coverage.md#the-reach-of-an-answer), and such a rule runs twice in each period.
