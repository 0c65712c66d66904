# FXA3: A grouped uuid could not be made text

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/uuids_and_times_in_strings` in test/reference
- Cost: none

## How it showed

After CON9's fix and `GROUP BY x::uuid`, `x::uuid::text`, `||` and `concat` were refused. No release had this.

## Cause

The cast to text only took the declared type off the node, so the key was no longer in the result.

## Fix

The cast is a node of its own.
