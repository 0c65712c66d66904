# ALR3: no notice if a rule's four ranked query nodes died with its log

- Status: fixed
- Kind: missed alert
- Found by: a model's outside test
- Test: `TestAStandInGivesNoticeIfAllRankedNodesAreLostWithTheLog` in test/alerts
- Cost: every query node holds every tenant's rules in memory and their targets in its folder, and reads each directory shard every 10 s
- Format: `alert-contacts.json` gains `ReadAt`. d33a325 passes over that file

## How it showed

A fifth query node ran, and no target heard anything in 115 s.

## Cause

A stand-in began to read a shard only once the ranked nodes were dead, and by then it could not.

## Fix

Every node follows every shard, and takes part in heartbeats only where it is ranked or stands in. A node in reserve knows no time of evaluation, so its contacts carry the time of their reading.
