# S1: Keys that were a second old were forgotten when the stamp caught up

- Status: fixed
- Kind: wrong answer
- Test: `TestKeysLastTheirWindowHoweverFarStampsTrail` in internal/ingest, `TestStoredHistoryOfLateTries` in internal/shard
- Cost: Keys other than UUIDv7 are kept for 4 minutes longer, about 7% more memory. Each batch's record grows by about 24 bytes

## How it showed

After the log nodes had paused, or with one slow clock and one dead node, batches that were resent within 2 s counted twice. Good UUIDv7 keys were refused as too far ahead.

## Cause

A key's window began at its record's stamp, which is only a lower bound on the time, and was ended by a later, fresh one.

## Fix

Each batch carries its date by the agreed time. Its window starts from that, and keys from the future are judged by it. A handover carries the giver's stamp. See [Time](../../docs/internals/time.md).
