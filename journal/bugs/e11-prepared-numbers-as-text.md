# E11: A statement prepared before a field's first event sent its numbers as text

- Status: fixed
- Kind: wrong answer
- Test: `TestPostgres/text_for_want_of_a_type` in test/postgres
- Cost: A prepared statement over a field of mixed types is planned twice when its rows are all of one type.

## How it showed

`SELECT max(retries)`, prepared while the field was unknown, gave `'10'` as text for as long as it lived.

## Cause

A `text` column was allowed to take anything.

## Fix

When such a column's values have another type, the statement is planned afresh, and fails with `0A000` if the column would no longer be text.
