# B3: Copies on stand-ins were never rebuilt, and `status` did not wait for repair

- Status: fixed
- Kind: lost data
- Test: `TestCopiesOnStandInsAreRebuiltBeforeANodeIsReady` and `TestTheNextStepIsUnsafeUntilCopiesAreRebuilt` in internal/blob/blobserver
- Cost: while a node is full, others hold the copies that it refuses, and a starting node is ready a second or two later; `status` fails until repair and hand-off are done, and a blob node with such news takes up to 0.75 s to report it
- Upgrade: `status` fails until blobs are repaired and moved, so scripts that change nodes must poll it.

## How it showed

Four blob nodes, two of them full. The other two were wiped one at a time, each after `/readyz`. 13 of 40 batches were gone.

## Cause

Writers pass over a full node, but repair passed over only a silent one. A stand-in's copy was a stray that no holder could take, and a wiped node fetches only its own groups. Readiness was about a node's start, so `status` also succeeded while the copies of a removed node were being rebuilt (the blob side of F1).

## Fix

A node that cannot store an offered copy says `Refused`, and the node that offered it finds a stand-in. That goes object by object. Giving a full node's groups to a stand-in would copy all that it already holds, and fill the next disk.

A node that starts while a peer refuses copies is ready only once every peer has been through its copies again.

Each node reports `unsafe` while it has damaged, unread or misplaced copies, cannot reach a peer, or has not found its groups whole on all their holders under the current list. `status` fails on it. Only the outcome of a whole comparison counts, so copies on their way do not make it flicker, and a node looks again before it reports old bad news.
