# PRQ2: A parameter that was first met elsewhere still missed events in `to_timestamp`

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of [SND3](snd3-seconds-as-a-numeric.md)'s fix
- Test: `TestOnceWrong/RG1_parameters` in test/reference, `TestToTimestampKeepsTheNanosecondsOfExactNumbers` in internal/sql
- Cost: none

**How it showed.** Through asyncpg, `$1::float8 IS NULL OR time >= to_timestamp($1)` was one low for half of 100 times. `make_interval(secs => $1)` missed too, and a template that was a parameter was refused.

**Cause.** A cast to `float8`, and `secs`, were described as `numeric`. A text's sample is no template.

**Fix.** Both are a double precision, as in PostgreSQL. A template and its text have samples that fit.

**What remained.** A parameter takes its type where it is first met, and beside a field or a decimal that is `numeric`. PostgreSQL hides the digits that follow, since its `to_timestamp` rounds to a microsecond, but here it keeps nanoseconds, which stored deletes rely on. Reading a long numeric that is exactly a double as that double would change exact decimals such as 1125899906842623.25. Neither was built. `percentile_disc(ARRAY[$1, $2]::float8[])` is still refused when it is described.

**The rest, with U4.** In dialect 6 `to_timestamp` rounds as PostgreSQL's does, unless the number is known to be exact. A float rounds, which mends `time = to_timestamp(ms * 0.001)`. Judging by value alone misses `$1 / 1000.0`, whose quotient is a short numeric, so anything computed from a parameter rounds too, unless it is cast to `numeric`. Judging by form alone would have rounded `to_timestamp(ns / 1e9)` of an integer field, which c1638c7 keeps. Stored deletes keep their dialect. The elements of `ARRAY[$1, $2]::float8[]` are now typed by that cast.
