# NV5: A tenant's scans held the memory that its views needed

- Status: partly fixed
- Kind: hang
- Test: `TestViewsAreBuiltWhileTheirTenantsScansHoldItsShare` in internal/query, `TestUpkeepHasRoomBesideItsTenantsQueries` and `TestUpkeepHasRoomBesideSeveralTenantsQueries` in internal/query/admit/budget; `TestTheLargestStepHasRoomBesideSeveralTenantsQueries` there is expected to fail
- Cost: An eighth of the working memory is kept for views' steps, so beside large queries small ones are left an eighth, not a quarter
- Known issue: A large tenant that starts cold on a small query node may still get slow or refused queries for minutes. Views now always have an eighth of the working memory, but steps that need more can wait for scans, and the run that showed it (160M rows on four cores) has not been repeated. Add query nodes or memory.

## How it showed

It was admitted in [query-cost.md](query-cost.md): three minutes after a cold start, 13% of a tenant's queries were still refused.

## Cause

Views' steps counted against the tenant's share of the working memory, which its scans had taken. While steps failed, queries went on scanning.

## Fix, and what is left

All steps together may have a quarter of the pool, whatever their tenants hold, as long as an eighth is left. The test holds a tenant's whole share. Without the fix no view is built in 20 s, and with it one is at once.

Several tenants' large scans and many small ones could still fill the pool. So no query may now take its last eighth, which only steps can have.

The run at full size was not repeated. Steps that together need more than that eighth still wait while scans fill the rest, as the test that is expected to fail shows. Keeping a whole quarter would leave small queries nothing beside the largest one. Steps also still compete for processors.
