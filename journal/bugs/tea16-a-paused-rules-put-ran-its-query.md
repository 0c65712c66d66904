# TEA16: The PUT of a paused rule ran its query

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestPaging/refusals` in test/alerts
- Cost: none

## How it showed

A paused rule could not be made before its dataset or its field.

## Cause

The query was skipped only if the rule already had it.

## Fix

A paused rule's query is parsed and checked against the token's datasets, and never run.
