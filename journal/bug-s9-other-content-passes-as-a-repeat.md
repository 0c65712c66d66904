# S9: Other content under a used key could pass as a repeat

- Status: partly fixed
- Kind: lost data
- Test: `TestChosenContentDoesNotPassAsARepeat`, and `TestSearchedContentDoesNotPassAsARepeat` (expected to fail), in internal/ingest; the stored clusters in test/stored show that old keys are still known
- Cost: SHA-256 over each keyed body, about 0.5 ms a megabyte. `key_reused` takes one more read of the log.
- Known issue: A sender who builds two requests to have the same 64-bit hash, and sends both under one `Idempotency-Key`, is told that the second is a repeat, and it is not applied. It does not happen by chance, nor to another tenant; use a new key for new content.

## How it showed

Two bodies that differ in two digits: the second got `"duplicate": true` and was not saved. Likewise two conditions of a delete.

## Cause

Content was compared by an unkeyed XXH3, whose collisions can be written down.

## Fix

A receipt keeps 64 bits of the SHA-256. A delete's dialect says which hash it has. A batch's receipt does not, so a batch that clashes is also compared by XXH3, and a resend across the upgrade is still a duplicate. A sender who sets out to fool its own key can still do so, by a search of 2^32 hashes or by aiming an XXH3 at the stored value. Neither happens by chance, nor touches another tenant.

## What is left

The search took a few minutes on two cores, and its result is in the test. The other calls that take a key, such as a `PUT`, still compare their content by XXH3 (`shard.NewCall`).
To close it needs 128 bits or more in every receipt, and a mark for the receipts that have the old hash. That changes batches' records, key tables, checkpoints and the handing over of keys, and was not tried.
