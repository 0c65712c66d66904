# P2: `status` and `/readyz` were green while no batch could be saved

- Status: fixed
- Kind: false comfort
- Test: `TestANodeThatReachesNoLogIsDegraded` in internal/node, and `TestStatusTellsTheTruthOfTheBlobStore` in test/contract
- Cost: none while the control log answers. Otherwise eight small questions a second from each ingest and query node

**How it showed.** With the blob nodes' ports closed, or every host cut from every other, all of the ingest and query nodes said that they were ready.

**Cause.** Readiness meant only that a node had started.

**Fix.** A node whose calls to the blob store fail is [degraded](../degraded-nodes.md). So is an ingest or query node that has not heard from the control log for 15 s, and can reach no shard's log either. The control log alone would be the wrong test, since nodes serve on without it, and a load balancer would then drop them all. The other half of this bug, a blob node that its peers can't reach, is part of B3.
