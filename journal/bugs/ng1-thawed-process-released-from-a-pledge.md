# NG1: A replaced log node that thawed was released from its pledge with its old log

- Status: fixed
- Kind: lost data
- Test: `TestAThawedProcessIsNotReleasedFromAPledgeWithItsOldLog` in internal/log/sim
- Cost: a replica that is released from a pledge while it lacks entries that the holder had at its start recovers again, which needs both other voters for a round trip

## How it showed

Seed 3004720 of the simulator's worlds with changing members replaced a committed record. C was cut off. B froze, and was replaced under its own name. The replacement committed with A, and was switched off. A restarted, and the first process thawed and elected a sequencer with C.

## Cause

L1's fix relies on some peer telling the thawed process of its replacement. But the replacement had recovered by B's pledge, so only A had heard of it, and A forgot at its restart. The thawed process was still bound to A, until A's new run released it without a condition.

## Fix

A release says where the holder's log ended when its process started. Every majority of the replacement's included the holder, so that covers all that it acknowledged. A replica that has less recovers as at a start.
