# S3, C1: Times of arrival and now() came from the node's own clock

- Status: fixed
- Kind: wrong answer
- Test: `TestEventsArriveAtTheAgreedTime` in internal/ingest, `TestTheTimeIsRightOrUnknownHoweverSlowTheLogIs` in internal/clock, `TestTimeAndLateTries` in test/contract
- Cost: Each node asks the log for the time once a second. With one log clock wrong and another log node down, a node that restarts refuses, and the others do after an hour
- Upgrade: Ingest and query nodes are not ready until a majority of the log nodes agree on the time to within 2 s.

## How it showed

An ingest node that was 2 h slow dated events in the past, and retention took them. A query node that was 2 h fast counted nothing in the last five minutes.

## Cause

Both read their own wall clock.

## Fix

Both take the agreed time from the log nodes, or answer 503. So do alert evaluations, whose own calibration by stamps would have been misled by stamps that trail, and tokens' expiry. The checker now judges a wrong `now` as a wrong answer. See [Time](../../docs/internals/time.md).
