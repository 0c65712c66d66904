# BCK1: A token from a short leap lasts too long

- Status: open
- Kind: access
- Found by: a model's outside test
- Test: `TestATokenFromAShortLeapEndsOnTime` in internal/control is expected to fail
- Cost: none

## How it showed

The clocks leapt a year, a token of 20 s was made, and they were set back within seconds. The stamps had not followed, so nothing asked for a rewind. The token worked 45 s later.

## Cause

A token is dated by the agreed time, which follows [some leaps](k3-clocks-that-leap.md) at once. Nothing but a rewind takes its end back.

## What is left

No fix was tried in code, for lack of time to test one. Three were weighed:

- **Date it by its record's stamp.** Stamps also trail for up to 10 minutes after a plain stop, and tokens from then would be born ended.
- **Refuse a token whose `created` is in the future.** That stops senders whose tokens have months left, and the token works again when the wrong time comes.
- **Take the end back once a later record shows the agreed time to have fallen.** That is the likeliest. It changes what replicas compute, so it needs a cluster version, and clocks that are wrongly behind would end good tokens for good.

The manual says to revoke such tokens.
