# FLO4: Two different repeating queries shared one view

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestKeysThatAreWrittenOtherwiseHaveOtherFingerprints` in internal/sql
- Cost: statements that differ only in a cast that changes nothing no longer share results

## How it showed

Panels by `extract(epoch FROM date_trunc('day', time))::text` and by `extract(epoch FROM time::date)::text` got each other's groups.

## Cause

The fingerprint was the expressions' text, with patches for some of what that leaves out.

## Fix

The fingerprint has each node's identity: the same bytes by which the binder decides that two nodes are one. A function over an array's elements adds the identity of its inner expression. The patches are gone.
