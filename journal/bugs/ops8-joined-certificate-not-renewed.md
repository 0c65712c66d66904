# OPS8: `certs` did not renew a joined host's certificate

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAJoinedHostsCertificateIsRenewedToo` in internal/certs
- Cost: a removed host's certificate is renewed too, until its files are deleted

## How it showed

With 10 days left it said that all were good for 90.

## Cause

It went by the cluster file, which need not know a joined host.

## Fix

It also goes by the folder.
