# FXA11: A derived field of grouping keys could not be prepared

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestPostgres/derived_fields` in test/postgres
- Cost: a statement that is refused while it is described first reads its dataset's definitions

## How it showed

SQL5's statement was still refused through asyncpg, which asks for a statement's columns first.

## Cause

The PostgreSQL port planned it without the dataset's definitions.

## Fix

If that plan is refused, the port plans again by the present derived fields.
