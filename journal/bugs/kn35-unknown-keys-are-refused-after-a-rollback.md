# KN35: Unknown keys, and so shippers, are refused for a while after some rollbacks

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): batches that no mark can settle are refused for a key window
- Kind: availability
- Found by: the manual admitted it
- Test: `TestTimedEventsAreTakenAfterASalvageThatLacksKeys` in internal/gateway/elastic
- Cost: `backup` and `restore` hold all of such a shard's keys in memory
- Format: the question 230, and a backup's `more_parts` and states in parts, from cluster version 3

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. A batch whose marks would show an earlier try needs no receipt, and is taken.

The others are still refused for a key window: batches of events with neither ids nor times, those under a UUIDv7 from before the salvage, and those that meet blocks without marks. The sender is told the truth, with 503 or `key_expired`, and nothing is acknowledged. In one history the salvaged blocks hold this very batch, and in the other an equal one under another key. The checkpoint has neither key.

## Before marks

## How it shows

After a salvage that lacks keys, or the restore of a shard with over 3 million, a dataset refuses unknown opaque keys for a key window and 5 minutes.

## Cause

It has batches without their keys. A backup's state of a shard is one reply and one blob, so the oldest keys are left out.

## Fix

A backup asks for the keys that a snapshot left out in pages, by their numbers, and stores the state in several objects. A dataset whose receipts were numbered anew meanwhile stays abridged.

## What is left

Once a salvage has lost the keys, no fix is possible for a batch whose events equal salvaged ones. It is a repeat in one history, and new in another. [The replay period](../recovery-epoch.md) is needed likewise.

That does not cover other batches, which are refused too. Comparing them with the salvaged events might let them in, and was not tried.
