# RK2: Each change of evaluator gave a failing rule two more periods, so it might never become unknown

- Status: fixed
- Kind: wrong answer
- Test: `TestRestartsDoNotHideThatARuleHasNoAnswer` in test/alerts
- Cost: heartbeats and `alerts-evaluated.json` list the rules that have no current answer. An evaluator that dies within a second of a rule's recovery can have it called unknown once too often.

## How it showed

A rule's dataset was dropped, and its query node was restarted every five seconds. No target heard that the rule was unknown, for as long as that went on. For a rule with `every: 1h`,
one restart or one brief stand-in in every two hours did the same. A pending alert's `for` counted the whole gap.

## Cause

An evaluation that changes nothing leaves no trace, so a new evaluator counted from the last time at which another node *had* the shard's rules, whether or not it got answers for this one.

## Fix

That time now comes with a list of the rules that it does not hold for, each with the time from which it has had no answer. The next evaluator counts from there, and passes that on until it has an answer.
Builds that lack the list ignore it in heartbeats, and their file is still read.

For a rule that was still healthy at a handover, see RP3.
