# RUL6: A host that could not reach a target kept its rules' changes

- Status: fixed
- Kind: broken promise
- Found by: the checker's fault `webhook-out`
- Test: `TestAnotherNodeCallsATargetThatThisOneCannotReach` in internal/alert/notify, and that fault
- Cost: one empty connection to a receiver that takes over a second to reply, or gives no reply. A call whose reply was lost may arrive twice

## How it showed

One host's packets to the webhooks were dropped. Its rules were evaluated, but nothing was delivered until the fault ended, though two other hosts could reach the receivers.

## Cause

Only a rule's evaluator called its targets.

## Fix

If a node can't connect, [a query node on another host makes the call](../targets-that-may-not-know.md#a-host-that-cant-reach-a-target).
