# L12: A checkpoint of 4 GiB was written without an error, and could not be read

- Status: fixed
- Kind: lost data
- Test: `TestAHugeStateIsNeverOneRecord` in internal/log/core, `TestARecordTooLargeToReadBackFailsItsBatchAndDropsNothing` in internal/log/wal
- Cost: none

## How it showed

A record of over 4 GiB was synced, and reported as damage at the next start.

## Cause

A record's length has 32 bits. Rewrites had come to write large states in parts, but other checkpoints, such as the one after a peer's snapshot, were still one record.

## Fix

Every checkpoint of a state over 64 MiB is written in parts. And a batch with a record that is too long fails before anything is written or removed, which stops the node.
