# KN11: Some results differed from PostgreSQL's with only a warning

- Status: partly fixed: sorts, `min`, `max` and casts to text still take an array as its text, with a warning. Sorts, `min`, `max` and a join's range take times in strings as text, without one
- Kind: wrong answer
- Found by: the project's own manual
- Test: `TestAgainstPostgreSQL/known_cases` and `/uuids_and_times_in_strings` in test/reference
- Cost: a delete with a quoted array is first run as a query
- Upgrade: A query that compares a field's array with a literal such as `'{}'`, or two fields whose times are misordered as text, is now refused: add the cast that the message names.

## How it showed

`tags = '{}'` matched no empty array, and `began < ended` misordered `12:00:00Z` and `12:00:00.5Z`. No dashboard shows the warning.

## Cause

Arrays and times in fields are text.

## Fix

Those two comparisons are refused when they meet such values, since they choose the wrong rows. At first so was `tags NOT IN ('{}', '[]')`, whose rows are right: a list that has `'[]'` now takes `'{}'` as plain text (`/nested_objects`). Subscripts, rebuilt objects, halves, `real` and intervals keep the meanings that the manual defines: refusing them would refuse ordinary use.
