# A11: `up` deleted a cluster file that `plan` had written in its folder

- Status: fixed
- Kind: lost data
- Test: `TestUpRefusesWhatItWouldIgnore` in test/contract
- Cost: none

## How it showed

`up --dir .` after `plan --cluster cluster.json` removed the only copy of the cluster's id and secret.

## Cause

`up` removed any file of its manifest's name unseen.

## Fix

It removes the file only if it is a manifest, and otherwise refuses to start.
