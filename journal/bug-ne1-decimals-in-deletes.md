# NE1: A delete does its arithmetic in float64, where PostgreSQL would keep every digit

- Status: partly fixed
- Kind: wrong answer
- Test: `TestKnownFields/lost_digits` in test/contract; `TestWhichDeletesMayLoseDigits`, and `TestADeleteComputesWithAllDigits` (expected to fail), in internal/sql
- Cost: a new delete that divides, computes with fractions or casts to `numeric` is first run as a query. It needs a query node, and is 503 if that takes over 20 s.
- Known issue: A delete that divides an integer past 2^53, or adds a fraction to one, is refused if the dataset has such an event, but computes in float64 for one that is saved in the moment between that check and the delete; compare such ids directly or use `div`.
- Upgrade: A delete that divides, computes with fractions or casts to `numeric` is first run as a query, and is refused if that is.

## How it showed

`big + 0.5 > big` is true in PostgreSQL for a `bigint` of 2^60, and false here. A query that meets such a value is refused. A delete can't be, since it is accepted before it meets its events.

## Cause

There is one kind of fraction, float64. It shows only where a result needs more than 15 to 17 digits: integers past 2^53 beside a fraction or a `/`, and long decimals in strings.

## Fix

Refusing every delete with a `/` or a fraction would refuse `ms / 1000 > 5`, which is exact for all ordinary values. So such a delete is first run as its dry run, and refused if that is, also with `force`.
A repeat under the key of an accepted one is not run again.

What is left is an event that is saved after the dry run's positions and before the delete's, when no earlier event had such a value. To close that needs a decimal kind of value in every kernel.
