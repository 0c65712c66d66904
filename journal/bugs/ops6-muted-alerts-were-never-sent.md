# OPS6: Alerts that fired while muted were never sent

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestWhatHoldsWhenMutingEndsIsSent` in internal/alert
- Cost: while muted, an undelivered change is not erased, and later ones count as a backlog
- Upgrade: Ending `--mute-alerts` now sends what is undelivered and what still fires.
- Format: Tag 222 in `Evaluation` says that alerts are muted.

## How it showed

After `up --no-mute-alerts`, two alerts fired and no target had heard of either.

## Cause

A muted call counted as taken.

## Fix

A muted node sends nothing and gives nothing up. What begins is recorded as silenced, so only what still holds is sent afterwards. Below cluster version 3 it is all kept, and all sent.
