# KN26: Certificates can't be revoked

- Status: a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): this is a missing feature, and no promise is broken. **Since then,** this counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: security
- Found by: a model's reading of the manual
- Test: expected to fail: `TestAReplacedCertificateIsNoPeer` in internal/certs
- Cost: none

## How it showed

A stolen host's certificate is accepted until the whole cluster is stopped and given a new authority.

## Cause

Peers trust whatever the authority has signed.

## Why it is a limit

A host and a thief with a copy of its files present the same certificate and secret, so no node can tell them apart. No promise is broken. A list of revoked certificates would not be enough, since the host's cluster file has the secret and the admin token too. Changing all three host by host is a new feature.
