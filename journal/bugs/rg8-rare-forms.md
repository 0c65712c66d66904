# RG8: Some rare forms differed from PostgreSQL

- Status: fixed
- Kind: wrong answer
- Test: `TestOnceWrong/RG8_rare_forms` and `/RG1_parameters` in test/reference; `TestRareFormsAgreeWithPostgreSQL` and `TestStoredDeletesKeepTheirGaps` in internal/sql
- Cost: one such value refuses a query that used to count it as NULL or to give another result. A new delete that casts a field to a boolean, an interval or an array, or scales an interval that may have months, is first run as a query. A pattern whose groups are used, and in which three alternatives may match at one place, is matched twice more for each of those between the first and the last.
- Upgrade: an untyped parameter in `substring(s FROM $1)` or `substring(s, $1)` is now a pattern, as in PostgreSQL. Write `substr(s, $1)` or `$1::int` for a position.

## How it showed

A comparison of generated expressions with PostgreSQL 15 found these, beside RG6 and RG7.

- Without a warning: `24:00` or a leap second cast to `date` was the next day; a time of day of `24:00` that was cast to `time` again was `00:00`; an interval with months or mixed signs, times a fraction, split otherwise into days and hours, or differed by milliseconds; of three or more alternatives that match at one place, a longest one in the middle was not preferred for groups, and `{1,1}?` did not make a pattern lazy; `json || 'text'` joined as `jsonb` does; an untyped parameter was a number to `substring(s FROM $1)` and a `numeric` to `round`.
- NULL with a warning: a field's string cast from a rare form of an interval (`1 2:03`), a boolean (`tru`), an array (`{{1},{2}}`) or a time (`0930`); `#-` and `jsonb_set` with a path that PostgreSQL never gets to check.

## Cause

Each is a separate corner of a parser or of arithmetic, and most can be in stored deletes, so a right result needs a new dialect.

## Fix

The two parameters get PostgreSQL's types. The rest are refused in the manner of RG6, by caveats in `caveat_gaps.go`, so stored deletes keep their meaning. A scaled interval is refused only if PostgreSQL's own steps, repeated in float64, give another result.

The rare forms of strings are recognized by patterns, not by PostgreSQL's parsers. Text that fits none is NULL with a warning, like any value of the wrong type.
