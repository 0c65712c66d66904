# E1, S4, A8, C2: The first try of a drop, a PUT or a delete struck after its repeat

- Status: fixed
- Kind: lost data
- Test: `TestAFirstTryNeverStrikesAfterItsRepeat` in internal/writer, `TestALateFirstTryUndoesNoLaterCall` in internal/control, `TestALateDeleteSparesALaterDefinition` in internal/alert, `TestTimeAndLateTries` in test/contract
- Cost: A call that changes nothing now writes a record. A call that a later one on the same thing overtakes gets 503. Commands that change things are refused on a machine whose clock is over an hour slow, as batches were. New fields in shard and control records
- Upgrade: Every call that writes honours `Idempotency-Key`, so a script that sends one fixed key with different PUTs of one thing gets 422 `key_reused`.

## How it showed

A call waited in a paused ingest node, and was repeated on another. The dataset or tenant was made anew and filled. When the node woke, the new events went.

## Cause

These calls ignored keys, and nothing knew how long they had waited.

## Fix

The log remembers their keys, and when the last call on each target arrived. It voids a try from more than about a second before that. This covers settings, drops, tenants, members, rules, dashboards, and each copy of a delete without a key. See [Time](../../docs/internals/time.md).

The design had a node refuse any such call that it had not begun within 2 s. That refuses first tries on every busy node, and left a delete without a key unsafe. Refusing only a try that was in fact overtaken does neither. A repeat without a key within 2 s is NT2.
