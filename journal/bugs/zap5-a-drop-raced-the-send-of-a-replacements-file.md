# ZAP5: A drop during `send` of a replacement's file made later ones skip it

- Status: partly fixed: not if that `send` is also cut off at once
- Kind: lost data
- Found by: a model's outside test
- Test: `TestADropDuringTheSendOfAReplacementsFileLeavesItUnsent` in test/contract, whose case `cut_off` is expected to fail
- Cost: the first `send` of such a file lists the samples once more

## How it showed

A drop came between that `send`'s listing and its first write. The next one said that all 100 events were saved, and the dataset had none.

## Cause

`adopt` started the file's source on the word of the earlier listing, so it began in the next dataset. The fix of SHP12 brought this.

## Fix

It lists again afterwards, and withdraws the source if the origin has gone.

A sender that ends between those two steps leaves the source, and `--again` then sends the file. To close that, the home would have to check the origin for a batch that another shard may take. That was not tried.
