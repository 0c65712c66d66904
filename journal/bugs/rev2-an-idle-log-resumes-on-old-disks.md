# REV2: an idle log resumes on disks that other logs show to be old

- Status: open
- Kind: lost data
- Found by: KN16's own test, which failed 11 of 18 runs on busy cores
- Test: `TestAnIdleLogWaitsBesideThoseThatAreRolledBack` in test/scenario is expected to fail. It is a race, and can pass
- Cost: none

## How it shows

All log disks are swapped for old copies, and then back, as `recover` advises. A compactor then says "replay diverged from the log". Answers stayed exact, but whatever the idle shard took in between is gone. In d33a325 every log resumed so.

## Cause

Each log is judged alone, and only by what ingest nodes have seen. They had seen nothing of this one.

## What to try

Have no log resume while another with the same voters is known to have gone back, and ask the other roles too. A replica that is only stale, since its log has moved, must not count. Neither was tried.
The tests of KN16 and NR7 now have one shard, and KN16's workload with two is the test of this bug.
