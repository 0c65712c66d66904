# RES10: A dead host of three could not be replaced by a new one

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestADeadHostOfThreeIsReplacedByANewOne` in test/contract
- Cost: between the removal and the join, the list of members has two log nodes. Only two ran anyway

## How it showed

`host --join` waited for ever, and said to remove the dead nodes. `node remove` refused the dead log and blob nodes, and said to add one first.

## Cause

A new log node must be in every member's cluster file, and a dead member can't list it. The whole host waited for that. And no removal may leave a storage role on fewer hosts than there are replicas.

## Fix

Only the log node waits, so the new blob node joins at once, and the dead one can go. When a silent log node is removed, a log node that runs and waits to join counts among those that are left (`operator.successorsOf`).

The join could have passed over silent members instead. But one that came back on an old disk would then not know to ask the new node where its logs have gone. Removing first keeps that rule whole, and is what already happens with four hosts or more.
