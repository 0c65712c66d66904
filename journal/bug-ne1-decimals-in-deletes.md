# NE1: A delete does its arithmetic in float64, where PostgreSQL would keep every digit

- Status: open
- Kind: wrong answer
- Test: `TestADeleteComputesWithAllDigits` in internal/sql (expected to fail)
- Cost: none
- Known issue: A delete whose condition divides an integer past 2^53, or adds a fraction to one, computes in float64 and may match other events than PostgreSQL would; compare such ids directly or use `div`, and try `dry_run` first, which refuses the case.

## How it showed

`big + 0.5 > big` is true in PostgreSQL for a `bigint` of 2^60, and false here. A query that meets such a value is refused. A delete can't be, since it is accepted before it meets its events.

## Cause

There is one kind of fraction, float64. It shows only where a result needs more than 15 to 17 digits: integers past 2^53 beside a fraction or a `/`, and long decimals in strings.

## Fix

None yet. Refusing every delete with a `/` or a fraction would refuse `ms / 1000 > 5`, which is exact for all ordinary values. A real fix needs a decimal kind of value in every kernel.
