# ZAP5: A drop during `send` of a replacement's file made later ones skip it

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestADropDuringTheSendOfAReplacementsFileLeavesItUnsent`, and the cases `skipped` and `orphaned` of `TestAFileThatReplacedADatasetIsNotSentAgain`, in test/contract
- Cost: the first `send` of such a file lists the samples once more

## How it showed

A drop came between that `send`'s listing and its first write. The next one said that all 100 events were saved, and the dataset had none.

## Cause

`adopt` started the file's source on the word of the earlier listing, so it began in the next dataset. The fix of SHP12 brought this.

## Fix

The first fix listed again afterwards, and withdrew the source if the origin had gone. A sender that ended between those two steps left the source.

Now only the origin in force can say that a replacement's events are saved. For a file that has not grown, `send` writes nothing. One that has grown gets a source, which counts only while the origin lists it, and which nothing names until the origin has been listed again. The note of its path is named after the replacement, so no note has to be overwritten, and `adopt` is gone.

The proposed design had the source start at `first = N`. That needs a new record. The number in the source's name already says that it came from an origin, so it was not needed.
