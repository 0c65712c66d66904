# F1: `status` called every node ready with wrong S3 credentials, with full disks, and with blocks missing

- Status: fixed
- Kind: false comfort
- Test: `TestStatusTellsTheTruthOfTheBlobStore` and `TestStatusShowsWrongCredentialsForARealS3Server` in test/contract, and `TestAFullDiskIsFreedWithNoOtherHelp` in test/scenario
- Cost: a probe of S3 every 15 s from each node, and a listing of each shard's blobs every 20 s

**How it showed.** In each of those three outages, `status` exited 0.

**Cause.** Readiness meant only that a node had started.

**Fix.** With 8f3940e such nodes are [degraded](../degraded-nodes.md). `status` now also fails while a blob or a log is short of copies, as B3 and M4 explain.
