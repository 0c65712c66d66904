# NX3: More SQL that silently differed from PostgreSQL's

- Status: fixed
- Kind: wrong answer
- Test: `TestAgainstPostgreSQL/conditions` in test/reference
- Cost: four more forms are refused

## How it showed

Some 200 statements were model-written near [W4, W5, E5 and E6](w4-w5-e5-e6-sql-differs.md), and 1,500 random ones with outer joins, subqueries, grouping sets and windows. The random ones all gave PostgreSQL's rows, or were refused.

| What differed | Cause | Now |
| --- | --- | --- |
| A literal kept its offset when subtracted from a `timestamp`, as the origin of `date_bin` over one, or as a bound of `generate_series` beside one | It was read as an instant | It is read as a `timestamp` |
| `'2027-01-04 10:00' IN (SELECT time::date …)` was false | The dates went into the scan as plain times | It is tested above the scan |
| `ORDER BY` put `'30 days'` before `'1 month'`, whatever the next key said | The order that makes `min` repeatable breaks that tie | They tie |
| `id::numeric * id` was rounded past int64, and then compared | Only quotients and fractions were checked for lost digits | Refused |
| `substring(s FROM '2' FOR '3')` took a start and a length | PostgreSQL takes a pattern and its escape | Refused |
| `nullif('3', n)` was a string | The literal took the field's type only for the comparison | It is a number |
| `x::"char"` kept all of `x` | The type is there for the catalog's sake | Refused elsewhere |
| Arrays of equal intervals grouped apart | They are compared as JSON text | Refused |

Deletes in dialects 0 and 1 keep their meaning.
