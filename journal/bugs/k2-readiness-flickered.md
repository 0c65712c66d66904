# K2: Log nodes were not ready for an instant during a routine handover

- Status: fixed
- Kind: test
- Test: `TestReadinessOutlastsAnElectionAndNoMore` in internal/log/logserver
- Cost: none

## How it showed

`TestAPI/roles` failed in CI with "1 logs have no sequencer", seconds after every node had been ready.

## Cause

A log that changed hands counted as having no sequencer. Also, `up` serves without a node that is slow to start, and the harness took that for all being ready.

## Fix

[The earlier work](../tests-that-fail-by-chance.md) keeps a ready node so for 3 s of an election, and the reproduction holds. `harness.Start` now waits until every node has started. No assertion is retried.
