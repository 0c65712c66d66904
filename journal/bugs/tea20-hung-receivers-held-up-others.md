# TEA20: Receivers that hung held up a healthy target

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestReceiversThatHangHoldUpNoOther` in internal/alert
- Cost: a tenant may have 4,096 calls under way on a node, where it had 2,048

## How it showed

With 2,240 URLs on a host that never answered, a healthy webhook got its changes after 20 s.

## Cause

Their calls took all of the tenant's slots.

## Fix

Calls are bounded by host too, and tries after a failure have slots of their own. Over 2,048 first tries that hang on four hosts or more can still delay others, until each has failed once.
