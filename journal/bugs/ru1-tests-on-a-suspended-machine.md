# RU1: Two tests failed when their machine was suspended for 7 s

- Status: fixed
- Kind: test
- Test: `TestTheRecordsClockCountsASuspensionAndNeverGoesBack` in test/check/history
- Cost: none

**How it showed.** In one run of CI, `TestPromises` called 273 answers' `now` and 12 expiries 7 s too late. At the same instant `TestAnEmptyMajorityWaitsForAnOperator` got 503 `unavailable`, where it wanted `shards_unavailable`.

**Cause.** The virtual machine had been suspended. Its wall clock leapt by 7 s, and its steady clock did not. The nodes' logs show the gap, and warn of clocks that are 7 s ahead of the last stamp.
The cluster was right in both. The checker dated its record by the steady clock alone, and so was 7 s behind the true time. And a query node that has seen such a leap must ask the logs for the time again, which were all down.

**Fix.** The record's clock follows leaps forward. The other test also takes the refusal for an unknown time, but only if it has itself measured a leap. Without one, both are as they were.
Other tests that hold the cluster to a time limit may still fail on a machine that is suspended.
