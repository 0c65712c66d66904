# OUT8: A namesake ended a person's sessions

- Status: fixed
- Kind: security
- Found by: a model's outside test
- Test: `TestSigningIn` in test/contract
- Cost: none
- Upgrade: After `upgrade finalize`, a person's ten sessions are counted by issuer and `sub`, and not by address.
- Format: A session's record and token in the control log have `account`.

## How it showed

Another subject with Ann's address, which Entra ID called unverified, went by her name and ended her session.

## Cause

Only `email_verified` was read, and sessions were counted by name.

## Fix

`xms_edov` is read too. A session records its issuer and subject, is counted by those, and has them in its audit entry.
