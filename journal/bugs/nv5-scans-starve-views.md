# NV5: A tenant's scans held the memory that its views needed

- Status: partly fixed
- Kind: hang
- Test: `TestViewsAreBuiltWhileTheirTenantsScansHoldItsShare` in internal/query, `TestUpkeepHasRoomBesideItsTenantsQueries`, `TestUpkeepHasRoomBesideSeveralTenantsQueries`, `TestTheLargestStepHasRoomBesideSeveralTenantsQueries` and `TestAStepAndASmallQueryFitBesideAnyLargeQueries` in internal/admit/budget, with `TestTheLargestStepHasRoomBesideAQueryWithARaisedLimit` there. `TestTheFirstQueryOfAColdTenantIsAnsweredOrRefusedInTime` in internal/query is expected to fail
- Cost: A quarter of the working memory is kept for views' steps and an eighth for small queries, so large queries together get five eighths, not three quarters, and queue sooner. One query may be as large as before
- Known issue: A large tenant that starts cold on a small query node may still get slow or refused queries for minutes. Views have the quarter of the working memory that their largest step needs, and slots of their own. Queries wait for them, and the first may time out. Add query nodes or memory.

## How it showed

It was admitted in [query-cost.md](../query-cost.md): three minutes after a cold start, 13% of a tenant's queries were still refused.

## Cause

Views' steps counted against the tenant's share of the working memory, which its scans had taken. While steps failed, queries went on scanning.

## Fix, and what is left

All steps together may have a quarter of the pool, whatever their tenants hold, as long as an eighth is left. The test holds a tenant's whole share. Without the fix no view is built in 20 s, and with it one is at once.

Several tenants' large scans and many small ones could still fill the pool. So that quarter is now kept free of queries. Large ones together get five eighths, which holds one at the usual limit of a half, and small ones the eighth that is left.

A tenant whose limit was raised can still take three quarters, since its query could otherwise never run. Steps keep their quarter even then, and the cache gives way to the difference.

Long steps have slots of their own, and large queries give up memory before views do ([one admission controller](../admission.md)). On busy processors queries [now wait for the build](../settling.md), which ended a like collapse at a quarter of the size. [Few now scan at once](../waiting-for-views.md#runs). One run on 124M rows, where the first had 160M, answered everything and was slow for a minute, so the bug stays open.

A lone cold query is never refused by a forecast, and so runs into its timeout, as that test shows. No further fix was tried.
