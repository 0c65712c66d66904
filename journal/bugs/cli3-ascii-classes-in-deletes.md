# CLI3: A delete by `[[:alpha:]]` took names with accents

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/deletes_in_doubt` in test/reference
- Cost: such a delete is first run as a query

## How it showed

`name !~ '^[[:alpha:]]+$'` took `Émile`.

## Cause

RE2's named classes are ASCII, and PostgreSQL's follow the locale.

## Fix

An event that matches by such a class over other text is [in doubt](sql1-deletes-in-doubt.md), so the delete is refused and told to write `\pL`. In queries the classes stay ASCII, as in RE2 and in PostgreSQL's C locale.
