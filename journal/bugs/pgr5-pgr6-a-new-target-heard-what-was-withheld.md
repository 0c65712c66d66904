# PGR5, PGR6: A new target got repeats and ends of what it was never told

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestATargetThatWasNeverToldGetsNoRepeatAndNoEnd` and `TestATargetThatReturnsInASilenceGetsTheEndOfWhatItWasTold` in internal/alert
- Cost: a section in two records and a flag in a target, from cluster version 5. PGR6 remains until then

**How it showed.** An Alertmanager that was added during a silence was paged at once (PGR5). A webhook that was added then got only `resolved` (PGR6).

**Cause.** Repeats and ends went by whether an alert was silenced, and not by its mark of the targets that were untold.

**Fix.** Both go by `Target.MayKnow`. A target that was removed and listed again looks new but may have been told, so it has a flag, and gets every end.
