# RUL3: An alert quoted the wrong column, and gave advice that did not apply

- Status: fixed. The first part waits for cluster version 4
- Kind: wrong answer
- Found by: a model's trial of other stores' bug reports
- Test: `TestTheFirstValueDoesNotMoveWhenItIsNull` and `TestEqualLabelsAreExplained` in internal/alert
- Format: recorded values whose first column is NULL begin with a member whose name is empty and whose value is null. No reply shows it

## How it showed

With `avg(ms), count(*)` and no latencies, an alert said "latency is 7 ms", where 7 was the count. And the keys `503` and `"503"` made a rule unknown, with the advice to select every grouping key.

## Cause

NULLs are left out of an alert's values, and `$value` took the first that was left. Equal labels had one message for all causes.

## Fix

The record notes that the first column which may be a number is NULL. A column of no fixed type may be one, unless some row has something else in it.
The message compares the two rows, and names the column whose types differ, or that the rule's own label replaces.
