# RG1: A parameter lost the type that its driver declared

- Status: fixed
- Kind: wrong answer
- Test: `TestOnceWrong/RG1_parameters` in test/reference
- Cost: a column that is only such a parameter is named after its type; a `char(n)` with spaces at its end is refused; outside `ANY` and `ALL`, a declared array may have only some 10,000 elements.

## How it showed

With no warning: `n::int / $1` truncated for a `float8` of 60 or a `numeric` of 60.0. `$1 AT TIME ZONE 'Asia/Tokyo'` moved a `timestamp` the wrong way. `time::date - $1` was an interval for a `date`. A `jsonb` or an array was a string to `||`, `=` and `to_jsonb`, and a `uuid` kept its capitals.

## Cause

A parameter became a value, and was planned like a literal of that value. A value does not say whether it is a date, a float or JSON. Only `text` had been given a cast.

## Fix

`Parse` writes a cast to each such type into the statement, so describing it and running it agree. A parameter that was inferred to be a `date` or a `timestamp` gets one at `Bind`. A `numeric` is passed as its text, and keeps its zeros. A statement with a cast of a parameter to JSON or `uuid` can now be described, too.
