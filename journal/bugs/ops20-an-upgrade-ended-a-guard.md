# OPS20: An upgrade ended the guard against replayed deletes

- Status: partly fixed: the replay of a dataset's drop is not guarded
- Kind: lost data
- Found by: a model's outside test
- Test: `TestARollbackOfVersionOneStillGuardsAgainstReplayedDeletes` in internal/writer
- Cost: about ten bytes in a delete's record
- Upgrade: after a restore or an accepted loss under ab18a17 or earlier, wait a key window before you upgrade.

## How it showed

ab18a17 restored a backup and was upgraded. A lost delete's replay then took 100 new events.

## Cause

That release begins no epoch, and later ones no longer set `Delete.UnlessResumed`, which its guard goes by.

## Fix

A delete under a key sets it again, unless it names an epoch. Beginning an epoch would have needed a new question, which can't be asked before `finalize`.

## What is left

A dataset's drop has no such field.
