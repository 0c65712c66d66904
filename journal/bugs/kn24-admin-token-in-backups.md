# KN24: A backup held the admin token

- Status: fixed
- Kind: security
- Found by: a model's reading of the manual
- Test: `TestABackupHoldsNoAdminToken` in test/backup; `TestANewAdminTokenEndsTheRestoredOnes` in internal/cluster
- Cost: none
- Upgrade: Backups from before `finalize` hold the admin token: change it if others can read them. A cluster that is restored from a later one has a new `admin_token` in its file, and takes the old one too.
- Format: a backup's manifest has `admin_token_hashes` in place of `admin_token`, and a restored cluster's file has them too

## How it showed

The manual admitted it: whoever could read a backup could run the cluster.

## Cause

The manifest kept the token, so that a restored cluster would take it.

## Fix

It keeps the hash. A restored cluster has an admin token of its own, and takes the old one by its hash until its own is changed. Encrypting the events is a feature, and waits.
