# NM3: The mark of an ambiguous alert overwrote a label without a name

- Status: fixed
- Kind: wrong answer
- Test: `TestALabelWithoutANameIsNotTakenForTheMark` in internal/alert
- Cost: none. The first form of the mark had not been released.

## How it showed

An event may have a field named `""`, and `SELECT *` returns it. The alerts `{"": "x", "host": ""}` and `{"": "y", "host": ""}` were both given the labels `{"host": ""}`.

## Cause

The fix of NP5 marked an alert by setting its label `""` to `""`, and took it that no column has that name.

## Fix

The mark is the further member `"":null`, before the alert's own. No label is null.
