# KN23: Someone who leaves a group at the provider keeps their session for up to 12 hours

- Status: a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): this is a missing feature, and no promise is broken. **Since then,** this counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: security
- Found by: a model's reading of the manual
- Test: expected to fail: `TestALeaversSessionEnds` in test/contract
- Cost: none

## How it showed

The manual admits it.

## Cause

The provider is asked only at sign-in, and tells the cluster nothing later.

## Why it is a limit

A person who has left the group and one who has not make the same calls, and the provider makes none, so no node can tell them apart. No promise is broken: a session is promised to last 12 hours, and to go on while the provider is down. To learn of a leaver takes refresh tokens, which the cluster would have to store, or back-channel logout or SCIM. Each is a new feature.
Until then, revoke one of the person's sessions, which ends all of them and the tokens that they made.
