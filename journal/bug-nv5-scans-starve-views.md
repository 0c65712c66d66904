# NV5: A tenant's scans held the memory that its views needed

- Status: partly fixed
- Kind: hang
- Test: `TestViewsAreBuiltWhileTheirTenantsScansHoldItsShare` in internal/query, `TestUpkeepHasRoomBesideItsTenantsQueries` in internal/query/admit/budget; `TestUpkeepHasRoomBesideSeveralTenantsQueries` there is expected to fail
- Cost: While views' steps use their quarter, small queries may be left an eighth of the working memory, not a quarter
- Known issue: A large tenant that starts cold on a small query node may still get slow or refused queries for minutes. One cause is mended, but the run that showed it (160M rows on four cores) has not been repeated. Add query nodes or memory.

## How it showed

It was admitted in [query-cost.md](query-cost.md): three minutes after a cold start, 13% of a tenant's queries were still refused.

## Cause

Views' steps counted against the tenant's share of the working memory, which its scans had taken. While steps failed, queries went on scanning.

## Fix, and what is left

All steps together may have a quarter of the pool, whatever their tenants hold, as long as an eighth is left. The test holds a tenant's whole share. Without the fix no view is built in 20 s, and with it one is at once.

The run at full size was not repeated. Steps still wait if several tenants' large scans and many small ones fill the pool, as the test that is expected to fail shows, and they still compete for processors.
