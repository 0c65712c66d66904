# OUT3: A revoked person signed in again with an old ID token

- Status: fixed
- Kind: security
- Found by: a model's outside test
- Test: `TestAnOldIDTokenSignsNobodyIn` in internal/signin
- Cost: Whoever takes over five minutes to choose a role signs in again
- Upgrade: A program that signs in with an `id_token` must do so within five minutes of its issue.

## How it showed

An ID token of 20 hours gave a session, and another after that was revoked.

## Cause

Only `exp` was checked, which some providers set a day ahead.

## Fix

`iat` must be within five minutes of now. Within those a token can still be used again, which choosing a role needs.
