# KN31: A wide query on starved nodes multiplied its own work

- Status: partly fixed
- Kind: hang
- Found by: [a run of 66 nodes on two cores](../large-fleets.md)
- Test: `TestAFleetThatIsSlowAllOverReadsEachShardOnce` and `TestAFleetThatIsMostlyPausedStillAnswers` in internal/query/fanout. `TestARelayOfFewSlowNodesReadsEachShardOnce` there is expected to fail
- Cost: if most of the query nodes that a node uses, and at least four, are paused or cut off at once, it passes over them 3 s later

**Cause.** A node whose ping takes 250 ms counts as silent, and its shards are asked of their standbys with no ration. Those are all the other nodes, which are as slow. [K9](k9-collapse-of-a-starved-fleet.md)'s fix allows for that only where the coordinator's own wait for a core shows it.

**Fix.** When most of the nodes in use are unheard together, they count as busy for 3 s more, and only rationed hedges are made. In a simulation of 20 nodes whose pings take 600 ms, three queries made 399, 39 and 241 requests. With rationed hedges off they now make 20 each. The run on two cores was not repeated.

**What is left.** A node that asks fewer than four others can't tell this from their pause. Of 66 nodes the last relay has two, and a query makes up to 190 requests in place of 74.
