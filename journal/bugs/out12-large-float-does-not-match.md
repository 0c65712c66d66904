# OUT12: A large float from the PostgreSQL port did not match its own event

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestPostgres/large_floats` in test/postgres
- Cost: none

## How it showed

`max(x)` was 40650000000000000000000000, and `x =` that counted nothing.

## Cause

The float's shortest digits were padded with zeros, and such a literal is an exact integer.

## Fix

A whole float is written with all of its digits.
