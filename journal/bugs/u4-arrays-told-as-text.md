# U4: `array_append(ARRAY[n], '7')` was described as `text[]`

- Status: fixed
- Kind: wrong answer
- Test: `TestPostgres/parameters'_types` in test/postgres

**How it showed.** asyncpg returned the numbers as strings. `array_replace(a, 1, '7')` really put a string among them.

**Cause.** The quoted element takes the array's type when the statement runs, but counted as a string when it was described. `array_replace` never gave it that type.

**Fix.** Both take the array's type. U4's other half, `to_timestamp(ms * 0.001)`, is under [PRQ2](prq2-seconds-met-elsewhere-first.md).
