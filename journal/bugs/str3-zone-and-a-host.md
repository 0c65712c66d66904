# STR3: Coded history did not outlast a zone and a restart

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestCodedBlobsOutliveAZoneAndAHost` in internal/blob/blobserver
- Cost: with zones, coded blobs take 2 or 1.8 times their size, not 1.5
- Upgrade: after `finalize`, a cluster with zones codes its history anew, which takes up to a third more disk. Blobs keep the old scheme while nodes are over four fifths full.
- Format: the schemes 3+3 and 5+4, from cluster version 3.

## How it showed

With a zone away, stopping one blob node made 30 of 30 datasets unreadable.

## Cause

A zone held all that 4+2 or 6+3 can spare.

## Fix

Clusters with zones use 3+3 and 5+4, and a zone holds one fragment less than the parity.
