# KN35: Unknown keys, and so shippers, are refused for a while after some rollbacks

- Status: open
- Kind: availability
- Found by: the manual admitted it
- Test: `TestABackupThatIsTooLargeForOneBlobHasAllKeys` in internal/writer, which is expected to fail
- Cost: none

## How it shows

After a salvage that lacks keys, or the restore of a shard with over 3 million, a dataset refuses unknown opaque keys for a key window and 5 minutes.

## Cause

It has batches without their keys. A backup's state of a shard is one reply and one blob, so the oldest keys are left out.

## What is left

For a salvage no fix is possible once the keys are lost. The same bytes are a repeat of a salvaged batch in one history, and new in another. [The replay period](../recovery-epoch.md) is needed likewise.

For a backup none was tried. It needs a question for pages of keys, states of several blobs, and a cut that can move on without abridging again.
