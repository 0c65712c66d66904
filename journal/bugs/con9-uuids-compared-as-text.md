# CON9: A literal beside a uuid was compared as text

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/uuids_and_times_in_strings` in test/reference, `TestTheNewDialectWaitsForItsClusterVersion` in internal/writer
- Cost: every plan has a new fingerprint. So saved results are made again, and during the upgrade a query node shares a query only with nodes of its own build
- Upgrade: Answers and deletes of d33a325 that compared a `uuid` with a literal in capitals or without dashes were wrong: check them. A literal that is no uuid is now refused beside one, except in a derived field. A field beside one is cast to it, so write `coalesce(id::uuid::text, email)`. Until `upgrade finalize`, a delete whose meaning has changed is refused, and says which casts to write.
- Format: New deletes are written in SQL dialect 5 from cluster version 3, and in dialect 4 before it.

## How it showed

`user_id::uuid <> '6F96…'` matched the very id that it named, and a delete took that user's events.

## Cause

The cast gave a plain string, so only one side was put in the usual form.

## Fix

`uuid` is a declared type. A quoted literal, a parameter or a field that meets one is cast to it, in comparisons, lists, choices, joins and subqueries. Stored deletes keep their dialect.
