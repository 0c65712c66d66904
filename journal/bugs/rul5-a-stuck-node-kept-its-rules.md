# RUL5: A node whose disk hung kept its rules, and said nothing

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside fault test
- Test: those in internal/alert/stall_test.go, and `go run ./test/check hosts`
- Cost: when no node can answer a quick rule, its shard's rules move once, to the standby

## How it showed

With one disk of three frozen, a third of the rules neither fired nor said `unknown`, and no standby took them over.

## Cause

A node was willing to evaluate until a poll of the log failed. Its polls were blocked past their deadlines, so none ever failed.

## Fix

[Willingness rests on finished work](../rule-polls.md#a-stuck-evaluator). A node with no standby gives notice once its record of `unknown` is overdue, whether or not that call returns.
