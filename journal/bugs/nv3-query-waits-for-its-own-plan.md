# NV3: A statement with a large plan waited for memory that it held itself

- Status: fixed
- Kind: hang
- Test: `TestAQueryDoesNotWaitForTheMemoryOfItsOwnPlan` in internal/query
- Cost: none

## How it showed

It was admitted in [unlisted-attacks.md](../unlisted-attacks.md): such a statement waited for up to 15 s, and got 429 or 504, which invite a retry that can't succeed.

## Cause

A plan and its execution have separate accounts, and both count against the tenant's share. If the plan took over a sixteenth of the pool, the execution's limit was more than it could ever get.

## Fix

A request counts what its plans hold, and its execution's limit is lowered to what is left of the share. Past that it is answered in passes, or gets 422.
