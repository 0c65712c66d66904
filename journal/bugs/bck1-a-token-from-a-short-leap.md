# BCK1: A token from a short leap lasted too long

- Status: fixed
- Kind: access
- Found by: a model's outside test
- Test: `TestATokenFromAShortLeapEndsOnTime` and `TestRunningTimeEndsNoTokenEarly` in internal/control, `TestATokenWithAWrongDateEndsByRunningTime` in test/contract
- Cost: none
- Upgrade: only tokens that are made after `finalize` have the second end
- Format: in V4, control records have `tick`, and the state has `running` and `runs_out`

## How it showed

The clocks leapt a year, a token of 20 s was made, and they were set back within seconds. The stamps had not followed, so nothing asked for a rewind. The token worked 45 s later.

## Cause

A token's only end was a date by the agreed time, which follows [some leaps](k3-clocks-that-leap.md) at once.

## Fix

It also ends once the cluster has [run for its lifetime](../running-time.md), which no wall clock moves.
