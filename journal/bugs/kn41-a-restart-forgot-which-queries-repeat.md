# KN41: A planned restart made repeating panels new again

- Status: fixed
- Kind: broken promise
- Found by: [a model's outside test](../runs/check-of-sorted-blocks-and-teams.md)
- Test: `TestAPanelKeepsItsPriorityOnEveryNodeThroughARestart` in internal/query
- Cost: a handover sends up to 48 nodes 8 bytes for each query that repeats, and waits up to 0.5 s for a silent one
- Format: from cluster version 3, the call `query.answered.1`. Before it was gated, four restarts of hosts beside d33a325, under a light load, showed no harm from it or from `memory_bytes`

**How it showed.** When a crowd began 1 s after a host's planned restart, a repeating panel got 429 in 20 of 100 tries.

**Cause.** A query has the priority of one that repeats if its node has lately answered it. Only the queries with views in a node's own shards travelled in a handover. Those that it coordinated for other nodes' shards, and those with no view, were new again, both there and on the node that took its clients.

**Fix.** A node that gives its shards up, or takes them back, swaps the hashes of those queries with the others. The outside test's crowd was not run again. When a coordinator is killed, the nodes that served its queries know them, and a third learns of each at its first answer.
