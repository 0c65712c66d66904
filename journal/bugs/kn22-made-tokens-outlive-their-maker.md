# KN22: Revoking someone left the tokens that they had made

- Status: fixed
- Kind: security
- Found by: a model's reading of the manual
- Test: `TestGivenRights/person` in test/contract and `/token`
- Cost: a revocation reads the control log once more
- Upgrade: Revoking someone's session ends their other sessions and the tokens that they make after `finalize`. Look through `shardlog token list` for older ones.
- Format: a token has `maker`, and a revocation `with_made`

## How it showed

The manual admitted it: a leaver or a thief with `admin` kept access by a token of their own making.

## Cause

Tokens did not record their maker.

## Fix

A token keeps its maker's id and person. When a token ends, what it made passes to its own maker, so a chain can't be hidden by revoking its middle. Revoking someone else's session ends all that comes from them. Revoking another token names what it made, or ends that too on request. The names come from a reading just before the record, so they can lack a token that is made at that moment. The ending is the state machine's, and lacks none.
