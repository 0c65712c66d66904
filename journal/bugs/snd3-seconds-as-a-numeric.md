# SND3: `to_timestamp($1)` missed the events at its time

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestOnceWrong/RG1_parameters` in test/reference
- Cost: an untyped parameter of `to_timestamp` keeps only what a double does, as in PostgreSQL. `$1::numeric` keeps nanoseconds

## How it showed

Through asyncpg, `time = to_timestamp($1)` found nothing for 100 of 100 times with whole milliseconds, and `>=` missed half. `percentile_disc($1::float8[])` was refused, and so was `to_timestamp($1, 'YYYY')`.

## Cause

The parameter was described as `numeric`, so asyncpg sent every binary digit of its float, and those made nanoseconds. The form with a template had the other form's signature. An array's sample, with which a statement is described, is empty, and so held no fraction.

## Fix

The parameter is a double precision, or text beside a template. A percentile takes the empty sample.

## What is not a bug

The report's other cases follow from the manual: a field's numbers are `numeric`, an array of mixed types is `text[]`, and times are cut to microseconds for PostgreSQL's clients.
