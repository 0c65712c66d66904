# REV3: A coded blob could not be read from nodes that were only slow

- Status: fixed
- Kind: broken promise
- Found by: two tests on crowded cores
- Test: `TestACodedObjectIsReadFromNodesThatAreAllSlow` in internal/blob/blobclient
- Cost: a read that needs a node whose disk hangs waits for its deadline, or two minutes, as one of copies does

## How it showed

Two tests of coded blobs now and then found a blob unavailable. They were made to read again, which hid the bug. They no longer do.

## Cause

A read whose fragments are late looks for them on all nodes. That search ended after 3 s, whereas a read of copies waits two minutes. The 3 s are needed only to conclude that a blob is lost, since fragments may move during a longer search.

## Fix

A reader's search waits as long as a read. If it took 3 s or more, it can't conclude a loss.
