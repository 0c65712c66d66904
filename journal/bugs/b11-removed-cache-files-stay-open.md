# B11: A query node kept removed cache files open, so deleted events stayed on its disk

- Status: fixed
- Kind: false comfort
- Test: `TestARemovedFileIsClosedThoughItsFolderIsNeverSynced` in internal/disk
- Cost: none

## How it showed

A minute after a delete, the node still had 16 removed files open, with 146 MiB of the deleted events.

## Cause

A large file is kept open when it is removed, so that its blocks can be freed gradually after the next sync of the folder. The cache never syncs.

## Fix

A removed file waits 1.5 s for that sync, and is then closed. This is in the folder itself, so it holds for every user of one.
