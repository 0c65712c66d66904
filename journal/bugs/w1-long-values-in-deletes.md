# W1: A delete's pattern gave up on long values

- Status: fixed
- Kind: wrong answer
- Test: `TestADeleteIsExactHoweverLongTheValue` in internal/sql, `TestNoWrongZeros` in test/contract
- Cost: none

## How it showed

A delete by a pattern of 500 addresses left bodies of 100 KB that matched, and with `IS NOT TRUE` removed them.

## Cause

Past a limit on work, the match was NULL.

## Fix

Mended in version 0.1.0, and checked again: a delete has no such limits, and is refused unless its cost for each byte is bounded.
