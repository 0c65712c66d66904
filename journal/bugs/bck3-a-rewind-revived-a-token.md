# BCK3: On a quiet cluster, a rewind revived a token that had ended

- Status: fixed
- Kind: access
- Found by: a model's outside test
- Test: `TestARewindLeavesTokensAndGroupsWhatWasLeftOfTheirTime` in internal/control
- Cost: none

## How it showed

The clocks leapt 4 minutes, and the stamps followed. A token of 60 s ended, and had all 60 s again after the rewind.

## Cause

Nothing in the backup showed how far the wrong clocks had got. No shard had a record since, and the witnessed time follows no leap.

## Fix

A token also ends by [running time](../running-time.md), which the control log records every 10 to 20 s, and a rewind carries over. The seconds after the last record are not counted.

The first fix put that record's stamp in the backup, and went with the guessing that it served.
