# SQL2: Times in strings were misordered without a warning

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/uuids_and_times_in_strings` in test/reference, `TestAStringIsATimeBesideOne` in internal/sql
- Cost: such a comparison parses each string, and skips no blocks
- Upgrade: A field's ISO date or time now compares with a quoted time as an instant, where d33a325 compared the text: check its answers and deletes of that form. Cast either side to `text` for the old meaning.

## How it showed

`started_at BETWEEN '2026-03-21 09:00:00' AND '2026-03-21 17:00:00'` counted 0 for 8, since a space sorts before `T`.

## Cause

Two strings compared as text, and the warning came only if both were strict RFC 3339.

## Fix

A field's string that is an ISO date or time is compared with a quoted time as an instant. A wider warning alone would have reached no dashboard. Two fields still compare as text, and warn for every ISO form.
