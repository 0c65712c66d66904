# A read of a coded blob heeded a delete that had been voided

- Status: fixed
- Kind: broken promise
- Found by: a model's reading of the code
- Test: `TestAVoidedDeleteHidesNoCodedObject` in internal/blob/blobserver
- Cost: none

## How it showed

An accepted loss voids earlier deletes by a new list of members. While one node had yet to hear of it, a reader that had to look for a blob's fragments got "not found", though all were there. A node that rebuilt fragments took that for a delete, and skipped the repair. Nothing was deleted.

## Cause

`locate` read the nodes' `Deleted` flags itself, without the version that `survey` checks. And a node's own reader always had version 0.

## Fix

`locate` goes by `survey`'s verdict, and a node's reader has its version.
