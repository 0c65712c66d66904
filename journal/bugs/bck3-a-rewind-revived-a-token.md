# BCK3: On a quiet cluster, a rewind revived a token that had ended

- Status: fixed
- Kind: access
- Found by: a model's outside test
- Test: `TestABackupForARewindHasTheControlLogsLastStamp` in internal/backup, `TestARewindRevivesNoTokenOfAQuietCluster` in internal/node
- Cost: `backup --rewind` reads one more record

## How it showed

The clocks leapt 4 minutes, and the stamps followed. A token of 60 s ended, and had all 60 s again after the rewind.

## Cause

Nothing in the backup showed how far the wrong clocks had got. No shard had a record since, and the witnessed time follows no leap.

## Fix

The control log has a record about every 10 s. `backup --rewind` reads the last one's stamp, and the restore counts it.

The stamp travels in the control state's `CallsForgotten`, which every restore drops. A new field would have made d33a325 refuse the backup.

The seconds after that record are still not counted. If the record can't be read, or an earlier build made the backup, the rewind goes by the other times as before.
