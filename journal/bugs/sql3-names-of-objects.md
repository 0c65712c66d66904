# SQL3: A nested object's name was bound to another dataset

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/nested_objects` in test/reference
- Cost: none
- Upgrade: A name that is an object in one side of a join and a field in the other is now refused as ambiguous where it is read as JSON or tested for NULL: qualify it. Answers of d33a325 with unqualified objects in joins or subqueries may be wrong.

## How it showed

In a subquery over `spans`, `attrs->>'region'` read the outer dataset's `attrs`. In a join it read the first table's.

## Cause

Names were looked up among the known fields, which have `attrs.region` but not `attrs`.

## Fix

A dataset has a name if it has members under it.
