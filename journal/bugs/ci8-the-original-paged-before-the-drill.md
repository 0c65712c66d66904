# CI8: `TestBackupsUnderLoadAndKillsRestoreExactly` failed on a stalled machine

- Status: fixed
- Kind: flaky test
- Found by: two runs on a stalled machine
- Test: that one, in test/backup
- Cost: none

## How it showed

Once as "a drill paged someone", and once as a muted restore that kept three undelivered changes.

## Cause

The test was wrong. A stall of over 10 s rightly makes the *original* cluster's rule `unknown`, and that cluster is not muted. The test counted its calls as the drill's.
If a backup has its `unknown` and `known` undelivered, a drill keeps them, as promised, and its own silenced `firing` waits behind them. Pausing the original's query nodes for 13 s, with a webhook that answers 503, gave just those three.

## Fix

Only calls on connections that were accepted after the original's death count. All that begins in the drill must be silenced, and no backlog may start with such a change. Without a stall that is still no call and no backlog.
