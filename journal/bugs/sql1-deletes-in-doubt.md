# SQL1: A delete took events for which a query only warned

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/deletes_in_doubt` in test/reference
- Cost: a delete that could have such a match is first run as a query, within 20 s
- Upgrade: A delete that matches events which PostgreSQL may keep now needs `force`, and a dry run's reply has `warnings`. Check earlier deletes whose condition draws a warning as a query.

## How it showed

Unforced and with no warning in the dry run, `expires::date IS NULL OR …` took `9999-12-31`, and `flags <> '{}'` took empty arrays.

## Cause

A delete's condition was bound without the caveats that only warn, and the dry run dropped its answer's warnings.

## Fix

An event is in doubt if it matches only by terms that warn for it, or by an object that counts as NULL. Where the condition and the known fields allow one, it is searched for, and one find refuses the delete. A dry run returns its warnings. A first version also refused `(n * 0.5)::int = 3`, though a whole value is defined to be an integer.
