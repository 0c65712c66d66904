# RG8: Some rare forms still differ from PostgreSQL

- Status: open
- Kind: wrong answer
- Test: expected to fail: `TestRareFormsAgreeWithPostgreSQL` in internal/sql
- Cost: none
- Known issue: a few rare forms give other results than PostgreSQL: `24:00` as a date or a rounded time, intervals of months times a fraction, groups of patterns with three overlapping alternatives, and casts of strings such as `1 2:03` to an interval or `tru` to a boolean (NULL, with a warning). Write times and intervals in ISO form, put the longest alternative first, and cast parameters.

## How it showed

A comparison of generated expressions with PostgreSQL 15 found these, beside RG6 and RG7.

- Without a warning: `24:00` or a leap second cast to `date` is the next day; a time of day that is rounded up to `24:00` is `00:00`; an interval with months or mixed signs, times a fraction, splits otherwise into days and hours, or differs by milliseconds; of three or more alternatives that match at one place, a longest one in the middle is not preferred for groups, and `{1,1}?` does not make a pattern lazy; `json || 'text'` joins as `jsonb` does; an untyped parameter is a number to `substring(s FROM $1)` and a `numeric` to `round`.
- NULL with a warning: a field's string cast from a rare form of an interval (`1 2:03`), a boolean (`tru`), an array (`{{1},{2}}`) or a time (`0930`); `#-` and `jsonb_set` with a path that PostgreSQL never gets to check.

## Cause

Each is a separate corner of a parser or of arithmetic, and most can be in stored deletes, so a right result needs a new dialect.

## Fix

None was made. A refusal in the manner of RG6 would do for each.
