# E7: A revocation or a drop that did nothing exited 0

- Status: fixed
- Kind: security
- Test: `TestNotFoundIsNeverSuccessAndEveryTryHasOneKey` in client, `TestARepeatIsToldWhatItsFirstTryDid` in internal/control
- Cost: none

## How it showed

With one address down, `token revoke` with a wrong id exited 0 half of the time.

## Cause

The client took `not_found` for success after any unknown outcome, and called even a refused connection unknown.

## Fix

The client sends a key with every write, and the log tells a repeat what its first try did. So `not_found` is always an error. A failed dial is no unknown outcome.
