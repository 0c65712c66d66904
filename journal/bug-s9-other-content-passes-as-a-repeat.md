# S9: Other content under a used key could pass as a repeat

- Status: fixed
- Kind: lost data
- Test: `TestChosenContentDoesNotPassAsARepeat` in internal/ingest; the stored clusters in test/stored show that old keys are still known
- Cost: SHA-256 over each keyed body, about 0.5 ms a megabyte. `key_reused` takes one more read of the log.

## How it showed

Two bodies that differ in two digits: the second got `"duplicate": true` and was not saved. Likewise two conditions of a delete.

## Cause

Content was compared by an unkeyed XXH3, whose collisions can be written down.

## Fix

A receipt keeps 64 bits of the SHA-256. A delete's dialect says which hash it has. A batch's receipt does not, so a batch that clashes is also compared by XXH3, and a resend across the upgrade is still a duplicate. A sender who sets out to fool its own key can still do so, by a search of 2^32 hashes or by aiming an XXH3 at the stored value. Neither happens by chance, nor touches another tenant.
