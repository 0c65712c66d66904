# RV1: A rule's `SELECT DISTINCT` over `DISTINCT ON (id) *` lost its keys

- Status: fixed
- Kind: wrong answer
- Test: `TestGroupingKeysOfDistinctOverADatasetsFields` in internal/sql
- Cost: none

## How it showed

The fix of RP2 caused it, and no release had it. In `SELECT DISTINCT status FROM (SELECT DISTINCT ON (id) * FROM d) x`, a numeric `status` was a value.
One row made an alert without that label, and two made the rule `unknown`.

## Cause

Numbers beside the keys of a subquery stay values under `SELECT DISTINCT`, as a `count(*)` should. That was applied to a dataset's own fields once one of them was a key.

## Fix

A dataset's fields are keys under `SELECT DISTINCT`, whichever of them were keys before.
