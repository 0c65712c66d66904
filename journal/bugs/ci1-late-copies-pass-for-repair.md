# CI1: `TestRepairKeepsToItsRate` failed by chance

- Status: fixed
- Kind: flaky test
- Found by: a model's outside test
- Test: `TestRepairKeepsToItsRate` in internal/blob/blobserver
- Cost: none

## How it showed

It once counted 466,325 bytes after 0.19 s.

## Cause

That is all 50 objects. A put returns with two copies, and the third copies wait for the client's first connection. If that is made after the node's restart, they all reach its new disk, and the test took them for repair. Crowded cores alone did not show it again. With that connection held back, it failed 3 of 3 times with the same 466,325 bytes, none by repair, and passed 3 of 3 after the fix.

## Fix

The test closes its client before it replaces the disk. Its limits are the same.
