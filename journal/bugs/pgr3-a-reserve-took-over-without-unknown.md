# PGR3: A reserve took a rule over without `unknown`

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAReserveDatesTheGapFromTheLastSignOfAnEvaluator` in internal/alert
- Cost: a node that finds two others silent calls all the rest every few seconds

**How it showed.** With seven of eight query nodes paused, a rule that ran every second had no answer for 17 s, and its target heard nothing of that.

**Cause.** The reserve asked the silent nodes one after another, and then counted the rule as answered just now.

**Fix.** A reserve dates the gap from the start of its last round that found it unneeded, as a watchdog does. After two silent nodes it asks the rest together. The script's target now hears `unknown` after 10.3 s.
