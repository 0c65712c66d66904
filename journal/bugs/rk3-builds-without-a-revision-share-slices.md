# RK3: Builds without a revision took each other's saved slices for their own

- Status: fixed
- Kind: wrong answer
- Test: `TestSavedResultsKeepTheirMeaning` in internal/engine
- Cost: None now: slices are keyed by their meaning, and a patch that changes it fails that test

## How it showed

By reading. A release may mend what a plan means without changing its fingerprint, as the fixes of casts and patterns did. After an upgrade from one build without a revision to another, a long window
would have had the old build's results for its past and the new one's for the rest. The test shows that two such programs have the same key; no wrong answer was produced with two real releases.

## Cause

A result's key includes the build's version and revision, which are `(devel) unknown` for every build from an archive of the source, and the same for all uncommitted changes to one commit.

## Fix

For such a build the key also includes a digest of the running program.
