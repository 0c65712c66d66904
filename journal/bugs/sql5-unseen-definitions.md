# SQL5: A node refused a derived field's statement until another query had run

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestDefinitions/unseen` in test/contract
- Cost: a statement that is refused while it is planned first reads its datasets' definitions

## How it showed

After `failed = status >= 500`, `SELECT status, failed, count(*) … GROUP BY status` got 400 until the node had answered something else. With a window function it always did.

## Cause

A node checked a refusal against the present definitions only if it already knew of some, and never for a composite statement.

## Fix

Every such refusal is checked. In a composite statement, a derived field that reads only keys becomes a key too.
