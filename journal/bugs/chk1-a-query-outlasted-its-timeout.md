# CHK1: A query outlasted its timeout while the control log was down

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAQuerysTimeoutBoundsTheCheckOfItsToken` and `TestADryRunsTimeoutBoundsTheCheckOfItsToken` in internal/api, `TestAStatementsTimeoutBoundsTheCheckOfItsToken` in internal/api/pgwire
- Cost: two more timers for each query. While a token can't be checked, the body of a query or a delete is read first, within the usual limits, so a bad one gets 400 and not 503.

## How it showed

With the control log down, a query node that had just been paused refused a query with a timeout of 500 ms after 3.4 s.

## Cause

The token's check waited for the control log before the timeout began, on the PostgreSQL port too.

## Fix

The check counts against the timeout and ends with it. Over HTTP the timeout is in the body, so a first check gets 100 ms, by which a shorter timeout can still be passed, and the one that decides follows the body. A delete's dry run goes the same way, and a timeout that it names also bounds the checks of its condition.
