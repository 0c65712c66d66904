# CON12: psycopg misread arrays and intervals

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestPostgres/typed_arrays_and_intervals` and `/arrays_told_ahead` in test/postgres
- Cost: an array of a field's values is read once more before it is sent. A statement that returns an uncast array made from an event's own is also run when a driver prepares it.
- Upgrade: On the PostgreSQL port, an array that is built from a field of numbers or booleans is `numeric[]` or `boolean[]`. Cast it to `text[]` for strings. With parameters, one like `sizes[1:2]` needs a cast if the driver asks ahead.

## How it showed

`array_agg(time)` could not be read, arrays of numbers and booleans came as strings, and two years as 720 days.

## Cause

Arrays in text had an encoder of their own, their type came only from casts, and intervals were written by pgx, in months.

## Fix

Elements go through the encoder of columns. An array takes the type of its elements, or ahead of the run that of the fields which it is built from, through joins, subqueries and array functions. Intervals are written as PostgreSQL does.

The list of fields has no types for the elements of an event's own array. So for `sizes[1:2]` the statement is run when a driver asks about it. With parameters it can't be, and if it then gives only numbers or only booleans it is refused, with the cast to write.
