# S5: A delete's condition stayed in the log nodes' files

- Status: fixed
- Kind: security
- Test: `TestErasure` in test/contract, `TestARetiredReplicasRecordsLeaveTheFiles` in internal/log/core
- Cost: a log node rewrites its files within the hour after a replica has moved away

## How it showed

Long after a delete, its condition could be found in every log node's folder.

## Cause

A trim only moves a number, and files were rewritten only when there was enough garbage.

## Fix

Version 0.1.0 lets the shard's machine set a deadline for a rewrite. That left one way open: a node that a log had moved away from had the records in its files, and no machine to set one. Dropping a replica now sets the deadline itself, and so does a start that finds a dropped replica's records.
