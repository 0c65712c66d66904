# ARR1: asyncpg got an array's numbers as strings once they were passed on

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test, as a lead
- Test: `TestPostgres/elements_passed_on` in test/postgres
- Cost: a statement that returns an uncast array of an event's own elements, such as `array_agg(sizes[1])`, is run when a driver prepares it. With parameters it needs a cast

## How it showed

`coalesce(a[3], a[1])` over a subquery's `array_agg` gave `'1'`. So did `nullif`, `greatest`, `CASE`, `max_by`, `array_agg` and `ARRAY[…]` of such elements, and the last three for an event's own array too. `coalesce(a[3], '0')` gave a string to every client.

## Cause

[SHP9](shp9-types-told-ahead.md)'s fix looked into an array only where its element was the whole column.

## Fix

One walk follows a value to its fields through any mix of choices, aggregates and arrays. It tells a column's type, whether only the rows can tell it, and the type that a quoted literal takes. Beside an element of an event's own array such a literal is still a string, as the manual says: no list has those elements' types.
