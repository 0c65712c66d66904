# SQL4: A derived field lost its cast

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestDerivedFieldsAgainstPostgreSQL` in test/reference
- Cost: a composite statement over a dataset with derived fields is planned anew for each run
- Upgrade: A derived field with an integer cast now divides as its expression does, by truncating: check queries and rules that divide one.

## How it showed

With `code = (body->>'status')::int`, `code / 100 > 4` counted 404. Above a join, `::float8` was lost too.

## Cause

Division goes by how its sides are written, and did not look behind a name. Composite statements took a derived field for a stored one, which has no type.

## Fix

The binder remembers each derived field's form. A composite statement is planned with the expressions' types, and starts again if a read shows other definitions.
