# STR4: One cut link held up repair

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestOneSickPeerHoldsUpNoRepair` in internal/blob/blobserver
- Cost: a repair may be done twice

## How it showed

21 of a replaced disk's 104 fragments never came back.

## Cause

Their supplier could not reach the receiver.

## Fix

That of [STO5](sto5-hung-supplier.md).
