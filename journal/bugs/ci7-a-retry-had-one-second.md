# CI7: `TestRetriesCountOnceAfterAStopThatOutlastsTheKeyWindow` failed by chance

- Status: fixed
- Kind: flaky test
- Found by: a run of CI
- Test: that one, in test/contract
- Cost: it takes 24 s longer

## How it showed

Under `-race` on crowded cores its retries counted again.

## Cause

The test was wrong. Its key window was 1 s of service, which rightly ran out while the restarted cluster became ready. d33a325 fails in the same way if the retries wait 3 s.

## Fix

The window is 25 s, and the stop outlasts it by as much as before.
