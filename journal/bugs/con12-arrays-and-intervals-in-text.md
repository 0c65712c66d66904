# CON12: psycopg misread arrays and intervals

- Status: partly fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestPostgres/typed_arrays_and_intervals` and `/arrays_told_ahead` in test/postgres; for what is left, `TestTheElementsOfAnEventsArrayAreKnownAhead` in internal/sql
- Cost: an array of a field's values is read once more before it is sent
- Upgrade: On the PostgreSQL port, an array that is built from a field of numbers or booleans is `numeric[]` or `boolean[]`. Cast it to `text[]` for strings.

## How it showed

`array_agg(time)` could not be read, arrays of numbers and booleans came as strings, and two years as 720 days.

## Cause

Arrays in text had an encoder of their own, their type came only from casts, and intervals were written by pgx, in months.

## Fix

Elements go through the encoder of columns. An array takes the type of its elements, or ahead of the run that of the fields which it is built from, through joins, subqueries and array functions. Intervals are written as PostgreSQL does. What is left: a driver that asks ahead is still told `text[]` for an array that is made from an event's own, such as `sizes[1:2]`. The list of fields has no types of elements, and adding them changes a format.
