# KFF1: `keep_firing_for` began again when its rule moved

- Status: fixed
- Kind: wrong answer, in no release
- Test: `TestKeepFiringForCountsOnWhenARuleMoves` in internal/alert

**How it showed.** An alert ended up to a whole `keep_firing_for` late after a restart or a takeover, and never if its rule kept moving.

**Cause.** Only the evaluator's memory had the time when the row went.

**Fix.** An answer's record lists the alerts that it keeps firing, each with that time and the time when its row was last seen. The evaluator's own copy is gone. A flap now costs two records, as it does for a pending alert, and no message.

The time still starts again after an edit, and when nobody is known to have watched the rule, as `for` does. A row may have come and gone meanwhile.
