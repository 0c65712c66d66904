# NE1: A delete does its arithmetic in float64, where PostgreSQL would keep every digit

- Status: fixed
- Kind: wrong answer
- Test: `TestAgainstPostgreSQL/deletes_of_late_events` in test/reference; `TestKnownFields/lost_digits` in test/contract; `TestWhichDeletesMayLoseDigits` and `TestADeleteComputesWithAllDigits` in internal/sql
- Cost: a new delete that divides, computes with fractions or casts to `numeric` is first run as a query. It needs a query node, and is 503 if that takes over 20 s. Its arithmetic is done a row at a time, and with `math/big` for events with an integer of 16 digits or more. New deletes are in SQL dialect 3.
- Upgrade: A delete that divides, computes with fractions or casts to `numeric` is first run as a query, and is refused if that is. So is one that gives such a result to `sqrt`, `power`, `to_char` and the like: cast to `float8` first.

## How it showed

`big + 0.5 > big` is true in PostgreSQL for a `bigint` of 2^60, and false here. A query that meets such a value is refused. A delete can't be, since it is accepted before it meets its events.

## Cause

There is one kind of fraction, float64. It shows only where a result needs more than 15 to 17 digits: integers past 2^53 beside a fraction or a `/`, and long decimals in strings.

## Fix

Refusing every delete with a `/` or a fraction would refuse `ms / 1000 > 5`, which is exact for all ordinary values. So such a delete is first run as its dry run, and refused if that is, also with `force`.
A repeat under the key of an accepted one is not run again.

That left an event that is saved after the dry run's positions and before the delete's. So in dialect 3 each comparison or cast over such arithmetic is computed again with `math/big`, for an event on which
float64 lost digits or which has an integer of 16 digits or more (`internal/sql/digits.go`). A quotient of numerics gets the places that PostgreSQL gives it. A function that has no exact form is refused in a new delete.
Deletes of earlier dialects keep their meaning. The dry run stays, so that a delete is refused whenever its dry run is.
