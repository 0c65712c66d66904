# FXA8: Text joined with a JSON object was NULL

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/nested_objects` in test/reference, `TestPostgres/objects_as_parameters` in test/postgres
- Cost: a statement that joins a field with a parameter or a quoted object first reads its dataset's known fields

## How it showed

After SQL8's fix, `message || ' {"code": 7}'` was NULL, with a warning, as was `message || $1` for such a value. No release had this.

## Cause

The literal alone decided for a merge. In PostgreSQL the column's type decides.

## Fix

The known fields decide, at the answer's own positions. A field that has held only objects is merged, and gives `jsonb`. Any other gives text: the scan merges an event's object and joins any other value. A delete always joins text. Deciding for each event alone would have left the result with no one type.
