# TEA7: No notice came if the evaluator was lost with the log

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAStandbyGivesNoticeIfTheEvaluatorIsLostWithTheLog` in test/alerts
- Cost: a standby holds its shards' rules in memory, and asks for their changes every second. One that is cut off may send a notice too, which it ends afterwards

## How it showed

Two of three hosts died, the evaluator's among them. The third had run all along, and told nobody.

## Cause

A standby only counted the rules, so it knew no targets.

## Fix

It keeps a reading of the rules and silences. While no node can read the shard, the best ranked one that has such a reading runs the rules from it.
