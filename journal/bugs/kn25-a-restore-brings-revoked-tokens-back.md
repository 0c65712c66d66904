# KN25: A restore brought revoked tokens back

- Status: partly fixed. No fix is possible for a revocation of which no trace is left
- Kind: security
- Found by: the manual admitted it
- Test: `TestARestoreKeepsTheRevocationsThatALaterBackupHas` in test/scenario, `TestARestoreEndsSessionsAndSparesADroppedTenant` in internal/control. `TestARestoreKeepsARevocationThatNoBackupHas` in test/scenario is expected to fail
- Cost: a restore reads the control state of each later backup
- Upgrade: after a restore, people sign in again.
- Format: `restores.revoked` in a cluster file from `plan --from`, if there are any

## How it showed

`restore --backup 1` let in a token that backup 2, beside it, showed to be revoked. It also let in the sessions of people who had signed out, or lost their accounts.

## Cause

It took the tokens of the one backup as they were.

## Fix

It ends every session, and each token that a later backup lacks while it still has the tenant. For several hosts `plan` puts those in the file, so that all restore the same. After an accepted loss, any running node's copy of the control log already supplied its revocations.

## What is left, and why

A token is revoked after the last backup, or all copies of that record are lost. In another history it is not revoked. What survives is the same, and so are the requests, and the second must let it in: a restored cluster is promised to take its senders' tokens.
Holding all tokens until an operator confirms them would tell that operator nothing that the list which `restore` prints does not.
