# S9: Other content under a used key could pass as a repeat

- Status: fixed
- Kind: lost data
- Test: `TestChosenContentDoesNotPassAsARepeat`, `TestSearchedContentDoesNotPassAsARepeat` and `TestAResendAcrossAnUpgradeIsADuplicate` in internal/ingest, `TestStoredHistoryOfWholeHashes` in internal/shard, `TestAKeysContentIsComparedByItsWholeHash` in internal/control; the stored clusters in test/stored show that old keys are still known
- Cost: SHA-256 over each keyed body, about 0.5 ms a megabyte. `key_reused` takes one more read of the log. A remembered key takes 24 more bytes in memory and 28 in a snapshot, so the default of `remembered_keys` is 23% lower where memory bounds it, and a backup holds about 3 million keys for each shard in place of 5. A new section in shard records; the protocol is `shardlog-rpc/5`
- Upgrade: Earlier builds can't read this one's receipts, so there is no way back.

## How it showed

Two bodies that differ in two digits: the second got `"duplicate": true` and was not saved. Likewise two conditions of a delete.
A first fix kept 64 bits of the SHA-256, and a search of a few minutes on two cores found two bodies with the same.

## Cause

Content was compared by an unkeyed XXH3, whose collisions can be written down, and then by 64 bits. A sender chooses both requests, so n bits cost it 2^(n/2) tries.
A batch's receipt did not say which hash it had, so every batch that clashed was also compared by XXH3.

## Fix

All 256 bits of the SHA-256 are remembered: for batches, for deletes, for the calls on settings, rules and dashboards, and for the admin's calls in the control log.
A receipt carries them wherever it goes, since one function encodes it for snapshots, checkpoints' trailers, handovers, reconciliation and backups.

What an earlier build remembered has only 64 bits, and so is recognised. It is compared as that build would have, until its key is forgotten, so a resend across the upgrade is still a duplicate.
Nothing that this build remembers is compared in that way. Old records replay to the state that they always gave.

## Other hashes that were looked at

| Hash | Finding |
| --- | --- |
| An idempotency key, the key of a shipper's request, a call's target | 128 bits of a SHA-256, and left so, since it also picks the partition. To meet a key that someone else chose takes 2^128 tries, divided by the keys remembered. A sender that wants two of its own to meet needs 2^64 |
| The streams of a Loki request | A sum of hashes: [RA1](ra1-loki-streams-with-one-sum.md) |
| A field's name, where names are counted | XXH3-64: [RA2](ra2-field-names-with-one-hash.md) |
| Plans, cached results, shared passes, tokens | The whole SHA-256 |
| A view's result in a saved slice | Found by 64 bits, but its header has the plan's whole SHA-256, so a collision costs a scan |
| An alert | Its labels themselves |
| A notification's id | XXH3-128 of the rule's name, a number and the log's stamp in nanoseconds, which no sender chooses. To change it would give a resend across the upgrade another id |
| Dictionaries, groups, filters, placement | They pick a slot or a node, and the values are compared afterwards |
| Checksums, digests of states and views, tombstones of blobs | They guard against accidents, or are of random names |
