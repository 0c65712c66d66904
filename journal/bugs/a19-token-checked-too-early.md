# A19: A revoked token could act minutes later, through a request that it held open

- Status: fixed
- Kind: security
- Test: `TestTimeAndLateTries` in test/contract
- Cost: One more lookup for each request with a body

## How it showed

A request was fed blanks for 240 s after its token was revoked. It then read new events, or deleted all.

## Cause

The token was checked only before the body was read.

## Fix

It is checked again when the body ends, for every call that a tenant makes.
