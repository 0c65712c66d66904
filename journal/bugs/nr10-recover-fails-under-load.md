# NR10: Under load, `recover --accept-loss` failed halfway, and left the shards refusing

- Status: fixed
- Kind: hang
- Test: `TestRecoverOutlastsTheRestartOfItsPlanner` in internal/cli
- Cost: none

**How it showed.** With writers running, three runs of three ended in "connection refused" or "what would be lost is no longer what was accepted, so nothing was done". The loss had been accepted, and the shards waited to be reconciled.

**Cause.** The ingest node that carries out the plan builds itself again as soon as a batch meets a log in its new history. That broke off the command's call, and the command gave up at the first error.

**Fix.** After a call whose outcome is unknown, the command goes on by the plans that follow, and rides out errors for its minute. It never gives the operator's word again.
