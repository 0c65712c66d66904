# KN11: Some results differed from PostgreSQL's with only a warning

- Status: fixed
- Kind: wrong answer
- Found by: the project's own manual
- Test: `TestAgainstPostgreSQL/known_cases`, `/uuids_and_times_in_strings` and `/sorted_by_content` in test/reference, `TestTimesAndArraysHaveOneOrderAmongText` in internal/sql/functions
- Cost: a delete with a quoted array is first run as a query. A sort parses arrays, and times that are not written alike, for each comparison.
- Upgrade: A query that compares a field's array with a literal such as `'{}'`, or two fields whose times or arrays are misordered as text, is now refused: add the cast that the message names. A field's times and arrays now sort as such: cast to `text` for the old order. Until `finalize`, a delete with `greatest` or `least` of uncast fields needs a cast.

## How it showed

`tags = '{}'` matched no empty array, and `began < ended` misordered `12:00:00Z` and `12:00:00.5Z`. No dashboard shows the warning.

## Cause

Arrays and times in fields are text.

## Fix

Those two comparisons are refused when they meet such values, since they choose the wrong rows. At first so was `tags NOT IN ('{}', '[]')`, whose rows are right: a list that has `'[]'` now takes `'{}'` as plain text (`/nested_objects`).

Whatever sorts or picks goes by `Expr.Collation`. For a field that puts times by their instants and arrays by their elements, in one order with all other text. Refusing was not tried: a top N has dropped the rows that would show the mistake. Two strings of one shape are compared unparsed, so an invalid time among valid ones of the same day and of several shapes has no fixed place. BRK1 to BRK4 and BRK6 were places where that order disagreed with an equality or a comparison, and BRK2 says what is left.

An array that is cast to text is its JSON, which is what its sender wrote. Subscripts, rebuilt objects, halves, `real` and intervals keep the meanings that the manual defines: refusing them would refuse ordinary use.
