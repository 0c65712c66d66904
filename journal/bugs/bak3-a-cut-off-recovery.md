# BAK3: A recovery that was cut off left a dropped tenant half back

- Status: partly fixed: the tenant is still back for some seconds
- Kind: wrong answer, deleted data returns
- Found by: a model's outside test
- Test: `TestRecoverFinishesTheDropsThatAnEarlierRunLeft` in internal/cli, `TestARecoveryGivesUpJustThePurgedAndTheForgottenTenants` in internal/api, `TestAWorkerFinishesADropThatTheControlLogLost` in internal/retention. `TestAPurgedTenantIsNeverBack` there is expected to fail
- Cost: in a cluster that has had a loss, every `recover` reads each catalog twice

## How it showed

`recover --accept-loss` was stopped once the logs had resumed. The next run succeeded, but the tenant's token counted a part of its events, and the warnings on datasets were never shown.

## Cause

Only a run that had found logs waiting took the last step.

## Fix

Every run with `--accept-loss` or `--vouch` takes it. One without flags changes nothing, but names such tenants and fails. All runs show the warnings.

A retention worker now finishes such a drop by itself, as soon as it sees a shard's purge of a tenant that a rollback has brought back.

## What is left

Until one of the two has done so, the tenant's token works, and counts a part of its events. To close that, every read of a shard would have to compare its purges with the control state. That was not tried.
