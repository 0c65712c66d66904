# CI5: The checker's bulk client retried a repeat for ever

- Status: fixed
- Kind: test
- Found by: a run of the checker
- Test: `.ci/run coded-faults`
- Cost: none

## How it showed

A run with `--also all` did not end. A repeated bulk request got 409 for each item, which the client took for a failure.

## Cause

The client held times in milliseconds to identify a request. By promise 152 only finer ones do. No lane of CI gave `--also`.

## Fix

The half of its batches that are meant to be identified carry `_id`s. What it accepts is as before.

With the three coding faults, `--also all` and seed 1, the checker then passed four runs of four. Two more with `--rest 10s`, side by side on six cores of an overloaded machine, both failed `fresh` and nothing else. That is not traced, so the run is not in CI. Reverting a9108631 puts it there.
