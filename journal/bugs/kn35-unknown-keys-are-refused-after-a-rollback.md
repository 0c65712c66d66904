# KN35: Unknown keys, and so shippers, are refused for a while after some rollbacks

- Status: partly fixed: unknown keys are still refused after a salvage that lacks keys
- Kind: availability
- Found by: the manual admitted it
- Test: `TestAStateThatIsTooLargeForOneBlobHasAllKeys` in internal/backup. Expected to fail: `TestANewKeyIsTakenAfterASalvageThatLacksKeys` in internal/writer
- Cost: `backup` and `restore` hold all of such a shard's keys in memory
- Format: the question 230, and a backup's `more_parts` and states in parts, from cluster version 3

## How it shows

After a salvage that lacks keys, or the restore of a shard with over 3 million, a dataset refuses unknown opaque keys for a key window and 5 minutes.

## Cause

It has batches without their keys. A backup's state of a shard is one reply and one blob, so the oldest keys are left out.

## Fix

A backup asks for the keys that a snapshot left out in pages, by their numbers, and stores the state in several objects. A dataset whose receipts were numbered anew meanwhile stays abridged.

## What is left

Once a salvage has lost the keys, no fix is possible for a batch whose events equal salvaged ones. It is a repeat in one history, and new in another. [The replay period](../recovery-epoch.md) is needed likewise.

That does not cover other batches, which are refused too. Comparing them with the salvaged events might let them in, and was not tried.
