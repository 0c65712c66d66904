# FXA4: A dotted name hid another table's field

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/nested_objects` in test/reference
- Cost: none

## How it showed

`FROM owners WHERE NOT EXISTS (SELECT 1 FROM spans WHERE "service.name" = service)` gave every owner, with a warning. The join was refused as ambiguous. No release had this.

## Cause

[SQL3's fix](sql3-names-of-objects.md) took the start of a dotted name for a column even where a scalar was wanted.

## Fix

A flattened object is a column only where the expression around it reads JSON. `IS NULL` suits both, so it is refused as ambiguous where the two readings name different tables.
