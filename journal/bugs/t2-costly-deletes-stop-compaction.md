# T2: Costly deletes stopped all compaction

- Status: fixed
- Kind: hang
- Test: `TestWhichConditionsANewDeleteMayHave` in internal/sql, `TestACostlySearchStopsAndItsTenantGoesToTheSlowQueue` in internal/compactor
- Cost: none

## How it showed

T1's expressions as deletes, also after a restart.

## Cause

A delete can't be refused once it is in the log, and its search held a compactor's workers.

## Fix

Mended by later work: a new delete must have a bounded cost for each byte, and a tenant whose searches are costly all the same moves to a queue of its own ([metering.md](../metering.md)). That queue had no test.
