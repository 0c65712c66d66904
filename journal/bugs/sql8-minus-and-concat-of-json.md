# SQL8: `-` and `||` did not read an event's JSON

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/nested_objects`, `/objects_among_text` and `/known_cases` in test/reference
- Cost: none
- Upgrade: `||` between a field's array and another, or a quoted one, is refused. Cast it to `text[]`, `jsonb` or `text`.

## How it showed

`attrs - 'password'`, `attrs || '{"password": "*"}'`, `attrs @> '{}'` and `jsonb_to_record(attrs)` were NULL.

## Cause

The operators were JSON's only if one side was JSON already. `jsonb_to_record` ran above the scan, where an object's members are gone.

## Fix

A quoted key or object now decides it, and `jsonb_to_record` is merged into the query around it. Two plain fields still join as text, and so does [a field that holds text](fxa8-text-joined-with-json.md).

Above a join, `||` was still NULL for the objects of a field that also had text, and for any object on its right. `editedObject` now has the scan send those too. Two arrays were joined as text, `[1][2]`, with a warning, which is now refused.
