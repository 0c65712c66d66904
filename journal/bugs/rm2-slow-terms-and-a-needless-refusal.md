# RM2: Two fixes made an ordinary mean 900 times slower, and refused a replacement that uses no group

- Status: fixed
- Kind: hang
- Test: `TestTheTermsOfATotalDoWithoutBigNumbers` in internal/sql; `TestOnceWrong/RM2_whole_matches` in test/reference
- Cost: such a mean is still computed a row at a time, at about 30 times its cost before NF2. Under `min`, `max` or a percentile the same formula still takes `math/big`.

## How it showed

No release had either. After the fix of [NF2](nf2-digits-lost-in-queries.md), `avg(100 - idle * 100.0 / total)` over a million events took 7 s in place of 8 ms, so a rule with it could run out of time.
After that of [RG7](rg7-groups-sets-and-json-nulls.md), `regexp_replace(s, '(\d+\.?)+', '<\&>')` was refused.

## Cause

A term with a difference is settled, and a quotient by anything but a power of ten took `math/big`. Any backslash in a replacement was taken for a reference to a group.

## Fix

A term of a `sum` or an `avg` is computed as a fraction of two float64s while both have at most 15 digits, and is rounded once. The mean above takes 0.25 s. Only `\1` to `\9` count as references.
