# B13: Files that could not be read at start were forgotten, with the deleted events in them

- Status: fixed
- Kind: false comfort
- Test: `TestFilesSkippedAtStartAreReadLater` and `TestAFileThatStaysUnreadableIsRemovedOnceReplaced` in internal/blob/blobserver
- Cost: one flag in the reply to a comparison

## How it showed

A node started while its reads failed. A minute after the tenant was dropped it still held 6.4 MB, and said that it held 406 bytes and was in sync.

## Cause

The files were left "in case the fault passes", and nothing looked at them again until the next start.

## Fix

The volume keeps their names, and the node tries them again as often as it compares copies. Objects that were deleted or fetched meanwhile are erased from them. So is an `IDENTITY` that failed to read, without which nodes that all start so would stay out of sync. Until then the node is neither in sync nor drained.

Removing such a file as soon as the node has caught up would repeat B2: nodes that all fail to read catch up with each other at once. So it is removed only after an hour in which every peer answered and had neither damaged copies nor unread files, and never with `--replicas 1`.
