# OUT2: A withdrawn signing key went on working

- Status: fixed
- Kind: security
- Found by: a model's outside test
- Test: `TestAWithdrawnKeySignsNobodyIn` in internal/signin
- Cost: Each sign-in reads the provider's keys, and is 503 if it can't

## How it showed

Two minutes after its key was withdrawn, a new token under it gave a session.

## Cause

One verifier was kept for good, and reads the keys again only if none fits.

## Fix

Each sign-in has a verifier of its own. A cache of a minute would have spared the provider little: sign-ins are rare and bounded, and any bad signature already made the library read the keys.
