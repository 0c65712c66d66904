# K5, F6: One test could take the port of another's dead node

- Status: fixed
- Kind: test
- Test: `TestClaimedAddressesAreKeptFromOtherClusters` in internal/launch
- Cost: none

## How it showed

`TestHistoriesAreLinearizable` failed once with "address already in use".

## Cause

`test/logcluster` took its ports from the range that `up` hands out and claimed none, so a cluster that started while one of its nodes was dead could take that node's.

## Fix

The earlier work has it claim them as `up` does, with `launch.ClaimAddresses`. The reproduction passes, and the claim now has a test.
