# OPS18: A restore cut a delete's erasure short

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test
- Test: `TestAnErasureGoesOnAfterARestore` and `TestASalvagedCallDoesNotStrikeAgain` in internal/writer
- Cost: none
- Format: section 102 in `Salvage`, from cluster version 3

## How it showed

An address that only deleted events had had as a field's name stayed listed in the restored cluster.

## Cause

A restore and a salvage cleared the retired deletes, and only those lead retention to forget names.

## Fix

Both keep them.
