# TEA3: alert test took an interval for a label

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestHealthyCluster/commands` in test/alerts
- Cost: none
- Upgrade: An answer's column of intervals now has `"interval": true` beside its type `string`.

## How it showed

A rule that fired once had 31 firings in its test.

## Cause

An answer gave intervals as plain strings, and the command had its own copy of the evaluator's steps.

## Fix

A column of intervals says so. The command feeds its answers to the evaluator's own functions and a state machine of its own.
