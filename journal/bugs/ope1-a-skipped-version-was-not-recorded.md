# OPE1: After a full stop that skipped a release, the active version was recorded nowhere

- Status: fixed
- Kind: wrong answer, in no release
- Found by: a model's outside test
- Test: `TestAVersionThatAFullStopHasSkippedIsRecorded` in internal/control
- Cost: none

A cluster of c1638c7 was stopped, and started on this build, which ran it at version 4. Its hosts then went back to fe104f07, which ran it at version 3, and 120 documents counted as 190.

**The cause.** Version 4 came only from the build's own oldest version.

**The fix** is that of [RES8](res8-a-loss-undid-finalize.md): a node that finds the control log behind the active version raises it. An ingest node does so first, and tells the shards.
