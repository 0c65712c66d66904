# PAG14: Pausing a rule put older figures on its page

- Status: partly fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures` in test/browser (the part `pausing`)
- Cost: none

An alert fired with the value 1 and grew to 51. Pause put it back to 1, and the last whole answer back to that time.

The log has only the answers that changed a state. The evaluator holds the latest, and dropped it at every new definition. It now keeps it for a paused rule whose query is the same.

## What remains

That answer is only in memory. If the evaluator restarts or moves during the pause, or the query is edited, the report is that of the last recorded change, with that change's time. A fix would record the answer in the log at the pause. No test shows this yet.
