# KN18: The runbook's own steps can do harm

- Status: open
- Kind: lost data, deleted data returns
- Found by: the manual admitted it
- Test: `TestALostDeletesRepeatSparesWhatCameAfterTheRollback` in internal/writer, which is expected to fail
- Cost: none

## How it showed

A lost delete that is repeated with the epoch takes events from after the rollback too. `--end-replays` saves deleted events that shippers have buffered.

## Cause

The epoch only says that the call is wanted. Nothing says where it first stood.

## Fix

None was tried. Bounding the delete by the epoch's first position is not enough: compaction merges blocks from both sides of it, and rows don't keep their arrival. Compactors would have to keep the two apart during the replay period.
