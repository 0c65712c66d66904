# NT2: Without a key, a first try can strike after a repeat that came within 2 s

- Status: open
- Kind: lost data
- Test: expected to fail: `TestAPromptRepeatWithoutAKeyIsNotUndone` in internal/writer
- Cost: none
- Known issue: A drop, a `PUT` or a delete that has no `Idempotency-Key`, and is repeated within 2 s, can be done again by a paused node up to 2 minutes later. Send a key, as the Go client and the commands do. A key does not cover a delete whose repeat within those 2 s was refused with 400 or 404.

## How it showed

By reasoning, as a limit of the fix of C2, and then in the test.

## Cause

Nodes agree on the time only roughly, and a stall of under a second goes unnoticed. So calls that arrive that close together have no known order.

## What was tried

In one history a drop reaches a node that then pauses. Within a second it is repeated elsewhere, and the dataset is filled anew. In the other, one caller drops and refills, and a second caller's drop arrives just after.
With clocks that differ by that second, the records and their dates are the same. The first must spare the new events, and the second must take them.

Refusing whenever the order is unknown would refuse every change that follows another within 2 s. A key closes the gap, and so does waiting before the repeat.

## Suspected from reading, and not shown

- A try without a key that is paused for over two minutes, while stamps trail the time, may escape `IsOvertaken`.
- A keyed delete that was left half done, and is repeated after its dataset was dropped and filled again, deletes matching new events in the shards that it had not reached.
