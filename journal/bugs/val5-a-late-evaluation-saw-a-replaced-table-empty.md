# VAL5: A late evaluation saw a replaced dataset as empty

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of this round's fixes
- Test: `TestAGapsEvaluationDoesNotTakeAReplacedDatasetForEmpty` in internal/alert
- Cost: a rule on such a dataset says `unknown` if a gap's answer has a new alert, as a rule on absence has. After a restart or a move, that goes for any dataset that was ever replaced

**How it showed.** A table was replaced every 2 s, always with the same row. After a pause of the query nodes, its rule resolved and fired again.

**Cause.** An evaluation for a gap has an earlier `now()`, but reads today's events. The old rows were gone, and the new ones were later than that.

**Fix.** An answer has its datasets' generations. If a gap's answer has others than the last answer that was on time, it changes no alert. The rule says `unknown` if that answer has a new alert, which may or may not be true, and otherwise goes on.

The check of [LST2 to LST4](lst2-lst4-a-gap-is-evaluated-on-rows-that-never-were.md) has since taken the place of this one.
