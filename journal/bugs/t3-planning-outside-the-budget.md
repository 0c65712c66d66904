# T3: Costly constants were worked out outside the scheduler and the budget

- Status: fixed
- Kind: crash
- Test: `TestPlanningIsCharged` in internal/sql
- Cost: none

## How it showed

64 small queries, or 400 deletes, held up another tenant's write for 18 s and took ingest to 1.2 GB.

## Cause

Planning was neither metered nor charged.

## Fix

Mended by later work: planning has a meter, takes the tenant's turn at a processor, and is charged for its memory ([metering.md](../metering.md)).
