# TEA18: Each repeat of `group set` added an audit entry

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestGivenRights/repeat` in test/contract
- Cost: none
- Format: an admin's control record has `cluster_version`

## How it showed

Three equal calls left three entries. So did those on tenants and zones.

## Cause

`judgeCall` audited every success.

## Fix

It audits only a change. Older records keep their effect, so a record now says which version judges it.
