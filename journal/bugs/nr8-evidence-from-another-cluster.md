# NR8: A restored cluster's nodes could take their control state from the original's

- Status: fixed
- Kind: wrong answer
- Test: `TestANodeTakesNoEvidenceFromAnotherClusters` in internal/api
- Cost: one header on calls between nodes

**How it showed.** By reading. A restore onto the same hosts keeps the admin token and the addresses. While one of the old cluster's nodes still ran, a starting node could borrow its control state, which is further on,
and then ignore the new control log, revocations included. `recover` would have surveyed its disk, and sent it orders.

**Cause.** Calls to a node's HTTP port proved only the admin token.

**Fix.** A node names its cluster in each such call, and a node of another refuses it.
