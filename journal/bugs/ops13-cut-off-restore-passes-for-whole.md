# OPS13: A host whose restore was cut off passed for restored

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAHostWhoseRestoreWasCutOffDoesNotPassForRestored` in internal/launch
- Cost: none

**How it showed.** `restore --host` got SIGHUP. Run again, it said only that the folder was not empty, and `host` started on it. With that on all three blob hosts, no dataset could be read.

**Cause.** Only a restore for `up` marked its folder as unfinished, and a blob folder is formatted before it is filled.

**Fix.** Each folder has `RESTORE-UNFINISHED` from before its first byte until all of the host's folders are durable. `restore`, `host` and every node refuse such a folder, and say why.
