# REV2: an idle log resumed on disks that other logs showed to be old

- Status: fixed
- Kind: lost data
- Found by: KN16's own test, which failed 11 of 18 runs on busy cores
- Test: `TestAnIdleLogWaitsBesideThoseThatAreRolledBack` in test/scenario, `TestNoLogResumesWhileOneIsOnOldDisks` in internal/log/core
- Cost: when a log's voters all restart, each surveys the log nodes that it hears. While one log is on old disks, any other whose voters restart waits too, and an accepted loss covers it

## How it showed

All log disks were swapped for old copies, and then back, as `recover` advises. A compactor then said "replay diverged from the log". Answers stayed exact, but whatever the idle shard took in between was gone. In d33a325 every log resumed so.

## Cause

Each log was judged alone, and only by what ingest nodes had seen. They had seen nothing of this one.

## Fix

After it has asked the clients, a log node surveys its peers, and judges as `recover` does. If any log is on old disks, none resumes. A replica that is only stale, since its log has moved, does not count, because the survey has the present voters.
The finding stands until some disk has what was seen, or an operator vouches, so stopping the node that shows it releases nothing.

To hold back only the logs that share a voter would not do. All disks are often rolled back at once, and with six log nodes an idle log may share none with a busy one.
