# BAK3: A recovery that was cut off left a dropped tenant half back

- Status: fixed
- Kind: wrong answer, deleted data returns
- Found by: a model's outside test
- Test: `TestRecoverFinishesTheDropsThatAnEarlierRunLeft` in internal/cli, `TestARecoveryGivesUpJustThePurgedAndTheForgottenTenants` in internal/api
- Cost: in a cluster that has had a loss, every `recover` reads each catalog twice

## How it showed

`recover --accept-loss` was stopped once the logs had resumed. The next run succeeded, but the tenant's token counted a part of its events, and the warnings on datasets were never shown.

## Cause

Only a run that had found logs waiting took the last step.

## Fix

Every run with `--accept-loss` or `--vouch` takes it. One without flags changes nothing, but names such tenants and fails. All runs show the warnings. Until some run has got that far, the tenant's token still works.
