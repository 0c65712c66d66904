# PAG14: Pausing a rule put older figures on its page

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures` in test/browser (the part `pausing`), and `TestAPausedRulesFiguresOutlastItsEvaluator` in internal/alert
- Cost: one record for each pause, and a paused alert's values count twice in `alert_state_bytes`
- Format: From cluster version 3, tag 225 and an alert's flag 4.

An alert fired with the value 1 and grew to 51. Pause put it back to 1, and the last whole answer back to that time.

The log has only the answers that changed a state. The evaluator holds the latest, and dropped it at every new definition. It now keeps it for a paused rule, and records it for later evaluators, beside the values that the alert fired with, which its end quotes.

An answer is lost if its evaluator dies before that record, and is not recorded before `finalize` or at a full quota. The report is then that of the last recorded answer, with its own time.
