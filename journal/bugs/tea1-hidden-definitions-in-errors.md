# TEA1: Error messages showed a limited token a hidden dataset's derived fields

- Status: fixed
- Kind: security
- Found by: a model's outside test
- Test: `TestEveryCallAgainstEveryScopeAndDatasetLimit` in test/contract
- Cost: none

## How it showed

`SELECT flagged + 1 FROM payroll` gave a token that was limited to `logs` a 400 with the whole definition of `flagged`.

## Cause

A statement was bound with the definitions that the node remembered, and access was checked only when the plan ran.

## Fix

`definitionsOf`, the one place that hands them out, has none for a hidden dataset. So a statement meets the same errors, in the same order, as for a dataset that does not exist. That covers weights too.
