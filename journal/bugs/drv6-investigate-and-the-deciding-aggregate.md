# DRV6: Investigate applied a `FILTER` that did not decide

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/investigate` in test/browser
- Cost: a rule's chart shows a count if its first drawable aggregate is of other events than those that decide

## How it showed

A rule fired on slow requests and also selected a count of errors. Investigate opened only the errors, if the deciding aggregate was an alias, was tested in an outer `WHERE`, could not be drawn, or was one side of an `OR`.

## Cause

SHP5's fix knew the deciding aggregate only as a drawable call that was written out in `HAVING`.

## Fix

The conditions of `HAVING` and of outer queries are followed through aliases to their aggregates. A `FILTER` narrows the events only if each side of an `OR` has it.
