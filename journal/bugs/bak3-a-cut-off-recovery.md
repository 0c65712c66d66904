# BAK3: A recovery that was cut off left a dropped tenant half back

- Status: partly fixed: the tenant's token still works for some seconds, but no query counts a part of a dataset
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

Meanwhile a shard that has purged the tenant gives queries and exports no snapshot for it, so they are refused. `TestAWorkerFinishesADropThatTheControlLogLost` checks that of the reader. It was not run on real processes.

## What is left

Until the drop is finished, the token can write, and read the shards that have purged nothing. A tail or a dataset's description does not make the check. To refuse the token itself, a node would have to ask every shard whenever it starts after a rollback. That was not tried.
