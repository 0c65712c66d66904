# Differences from PostgreSQL, and declared types

## The problem

`time::date::text`, `date - date` and `avg(n)::int` gave other results than PostgreSQL's, with no warning. The tests compared with DuckDB, on expressions that
were rewritten until the two agreed, and with 213 constant expressions recorded from PostgreSQL. Neither could find this class.

So `test/reference` starts a real PostgreSQL, and sends both systems the same text, from a grammar with a symbol for each of PostgreSQL's types. With its first
grammar and 3,000 queries:

| | Agree | Differ with a warning | Refused | Differ silently |
| --- | --: | --: | --: | --: |
| bc6673b | 2,172 | 114 | 457 | 257 |
| With declared types | 2,974 | 14 | 0 | 12 |

The 12 were `avg` of integers past 2^53, which the contract makes a float64. The test also fails if under 95% agree, so that warning of everything can't pass it.

## Where the type lives

Nearly every difference had one cause. PostgreSQL picks a function by static type, and our values have only six types: a date was a time, and 2.5 was 2.5.

| Option | Why not |
| --- | --- |
| More kinds of value: date, timestamp, decimal | Every kernel, key and encoding would have to know them, and `1` and `1.0` must stay one group. |
| Work types out on the parse tree, as `/` does | It can't see through an alias or a subquery's column. |
| Warn of every cast to text and every rounding | Cheap, but the answers stay different, and people learn to ignore warnings. |
| **A static type on the expression, `Declared`** | Chosen. It only picks among functions while planning, so the engine did not change. |

The old dialect declares nothing, which is most of what keeps stored deletes as they were. The table written by bc6673b passed at the first try.

Intervals were the exception. `'36 hours'` and `'1 day 12 hours'` have different parts, and which one a value is depends on the row. The days went into the string
field that intervals did not use, so `Value` stays 32 bytes and four fields.

## What a field is

A fraction in an event is a float64 by contract, so `round(ms)` now takes halves to even, as for `double precision`. But `avg(n)` is `numeric` if `n` is a `bigint`
column and a float if not, and a group of whole numbers can't tell which. A hidden second aggregate could have counted fractions, at a cost to every
`round(avg(x))`, and would still guess wrong for a float column that happens to be whole. Instead such values round as `numeric`, and a node in the expression
warns on just the rows where the two rules differ. The same node warns when `n * 0.1` misses `0.3` in its last bit.

That makes `n * 0.1 > 0.3` a call and no longer a kernel. It was not measured, since the other choice was a wrong count.

## Wrong guesses

- I took the shortest decimal that reads back to be unique. Go may print one that lies exactly between two floats, and PostgreSQL never does, so they differ above 2^54.
- I expected only the syntax of regular expressions to differ. PostgreSQL also takes the longest match, and counts an empty match that follows another.
- Decimal arithmetic on every `numeric` would make `2.0 / 3 * 3` fall below 2. Only operands of up to 15 digits are taken as decimals.
- A cast that changes only the declared type copies its node, so two plans could have one text and yet number their warnings differently. The fingerprint now covers that.
- PostgreSQL is not always the more exact. Its `stddev` of large integers has no digits after the point, so the grammar keeps those small.

## The second search

Five differences were still only documented: escapes in `json`, a path's index after a space, a decimal series' scale, numerics past 17 digits, and arrays in bare fields. About 120 statements aimed at those
found some 55 that differed silently, most of them forms of the last two. Stored deletes fix what each expression means, so mending any would have needed a new dialect. All became warnings, and no value changed.

| Option for lost digits | Why not |
| --- | --- |
| A real decimal type | A seventh kind of value in every kernel, key and encoding, for digits that no dashboard shows. |
| Warn whenever a `numeric` is rounded | Every `100.0 * a / b` would warn. |
| **Warn where the loss could show** | Chosen: a literal or a string with too many digits, text with too many, and a result that is round only because it was rounded. |

For arrays I first meant to wrap each bare field in a check, which would have taken `max(x)` and `ORDER BY x` off their kernels. The check is on the rows of the answer instead, and in comparisons only beside a literal
that looks like an array. A list of ordinary statements that must **not** warn now sits beside the list of those that must.

Then 340 statements were written afresh, as an outside user would. Those that differed silently followed the contract's own rules, such as `/` and RE2, but for two kinds, which now warn: a subscript on a field that PostgreSQL has as `jsonb`,
and `GROUP BY` on an alias that is also a field. The worst find was a refusal: `json_build_object('service', service)` could not be used with `GROUP BY service`, because the plan also read the members that `service` might have been
flattened into. The generated grammar had never put a function over a key. The 249 that agree are in `test/composite/testdata/idioms.sql`. Full-text search, JSON paths, `bytea`, ranges and whole rows as values are still refused.
