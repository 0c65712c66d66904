# ALR8: `alert test` went by the default limits

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test, from reading the code
- Test: `TestHealthyCluster/commands` in test/alerts
- Cost: `GET /v1/me` tells any of a tenant's tokens its `alerts_per_rule` and `alert_state_bytes`

## How it showed

Under a lower `alerts_per_rule`, the test showed alerts where the rule would be `unknown`, and under a higher one the reverse. An answer past `alert_state_bytes` was passed over in silence.

## Cause

The replay runs in the command, and only the admin could read a tenant's limits.

## Fix

`GET /v1/me` has the two, and the replay becomes `unknown` at either. It does not count the bytes of the tenant's other rules. Against d33a325 it still has the defaults.
