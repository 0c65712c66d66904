# NL1: A log that lost two of four voters in the middle of a move waited for an operator

- Status: fixed
- Kind: hang
- Test: `TestNoLogHasAMajorityOnOneHost` in internal/log/sim
- Cost: none

## How it showed

The simulator's new worlds lost a host while one of its nodes was replacing the other, or lost a learner's disk just as it became a voter. Only a minority of the log's replicas was gone, but it refused for good.

## Cause

Recovery asked for an undamaged majority, which of four is three. Behind that lay a second cause: a new sequencer could know of fewer commits than a follower, and empty replicas refused its snapshot for having older voters than they had heard of.

## Fix

When every voter has reported, it is enough that the undamaged ones meet every majority, of the voters before the change and after it. A sequencer that has not committed its seal takes the commit point of any follower that knows more.
