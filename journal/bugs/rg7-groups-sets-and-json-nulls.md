# RG7: Patterns' groups, sets in SIMILAR TO and arrays differed from PostgreSQL's

- Status: fixed
- Kind: wrong answer
- Test: `TestOnceWrong/RG7_patterns_and_arrays` in test/reference
- Cost: a pattern whose groups are used is matched twice more if it has alternatives, and twice more if it repeats a group. A new delete that uses a pattern's groups is first run as a query. The statements below are refused.

## How it showed

With no warning:

- `regexp_match('12ab', '(\d|\w+)(.*)')` was `{1,2ab}`, not `{12ab,""}`. `(?:(a)|(b))*` kept a group from an earlier round.
- `regexp_matches(s, '(a)?', 'g')` had `''` for a group that took no part.
- `s SIMILAR TO '[a-z:]%'` took `%` for itself.
- `a[1:2][1:2]` was a slice of a slice.
- JSON's `null` in an SQL array became NULL, so a count over `unnest(array_agg(doc))` was short.

## Cause

RE2 settles groups by the order of alternatives, and PostgreSQL by length. The check for that knew only alternatives that share a literal prefix. `SIMILAR TO` took each `:]` for the end of a named class. An array is JSON text.

## Fix

The groups of an empty match are worked out. A value is refused if the pattern with its alternatives reversed takes a group further, or if writing `(x)+` as `x*(x)`, as PostgreSQL does, changes one. The rest are refused. Stored deletes keep their meaning. RG8 has more of the kind.
