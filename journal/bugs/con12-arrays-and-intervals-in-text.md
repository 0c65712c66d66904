# CON12: psycopg misread arrays and intervals

- Status: partly fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestPostgres/typed_arrays_and_intervals` in test/postgres
- Cost: an array of a field's values is read once more before it is sent
- Upgrade: On the PostgreSQL port, `array_agg` of a field of numbers or booleans is `numeric[]` or `boolean[]`. Cast it to `text[]` for strings.

## How it showed

`array_agg(time)` could not be read, arrays of numbers and booleans came as strings, and two years as 720 days.

## Cause

Arrays in text had an encoder of their own, their type came only from casts, and intervals were written by pgx, in months.

## Fix

Elements go through the encoder of columns. An array takes the type of its elements, or ahead of the run that of the field which `array_agg` collects. Intervals are written as PostgreSQL does. What is left: a driver that asks ahead is still told `text[]` for other arrays of a field's values, as after a join.
