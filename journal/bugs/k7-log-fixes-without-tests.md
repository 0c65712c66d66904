# K7, the log's five: Fixed bugs could be put back, and the tests passed

- Status: fixed
- Kind: test
- Test: `TestARetirementIsObeyedUnlessALaterAttemptHasBegun`, `TestANodeNoticesThatItsOldestFileIsGone` and `TestASnapshotGoesOverEntriesThatAFollowerWithGapsMatches` in internal/log/core, `TestASoleVoterNeverLeadsOneEpochTwice` in internal/log/sim
- Cost: none

## How it showed

With five fixes of the log undone, its tests and CI's seeds passed.

## Cause

Each had been found by one seed in tens of thousands, and a seed means another history whenever anything changes.

## Fix

Each now has a test that sets up its moment directly, and fails with the fix undone. One of the planted bugs was found as rarely, and has a script too (`TestASnapshotArrivesWhileAStateIsBeingWrittenInParts`).
