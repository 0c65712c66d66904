# Held snapshots are leases

**The problem.** After the checker's hostile tenant, a bystander's dropped events stayed on disk for over two minutes, and went with a restart.
The first guess, the snapshot of the compactor's slow lane, was wrong.

A node held a statement's snapshots until the coordinator released them, or else until the statement's deadline. The coordinator learns who holds them
from replies, so a statement that was cancelled during its first scan released nothing on other nodes. The attacker asks for a timeout of 10 minutes and hangs up.
Two minutes after that attack, `shardlog_query_holds` was still 8 on one node. Each hold keeps a pin from moving, and so all of its shard's garbage from being collected.

**Options.** Only the last was built.

- Send the release to every node. It can still be lost, overtake the scan that takes the hold, or never be sent by a coordinator that dies.
- Cap the age of a pin. That would fail long queries and exports that are doing no wrong.
- Make the hold a lease of 30 s, which the coordinator renews on every node. That covers every way of not releasing. It costs one message to each node
  every 3.75 s, and only while the coordinator has a statement older than that. A lease that lapses too soon is like the holder's failure: the statement starts again or fails.

**Measured.** The attacks `composite-statements`, `costly-functions`, `many-views` and `costly-alerts`, 10 s each, at 128 MiB under `--hurry`, where the lease is 10 s. One run each.

| | Cores | The bystander's merging and erasure | Verdict |
| --- | --: | --- | --- |
| Before | 4 | given up after 139 s | fails `isolated` |
| With leases | 3 | 68 s | passes |

## Long reads hold only their own blobs

That left a query that really runs for 15 minutes, and an export that runs for hours. Each held its shards' pins, and so every tenant's erasure, collection and trimming there.

- Record each piece of garbage's tenant, and give pins a position for each tenant. That changes the state of every shard, and every rule that reads the floor.
- Have the reader name the blobs that it still needs. **Built.** After 30 s it appends a Postpone record with those of its snapshot's blobs that have become garbage, and advances its pin.
  The record only moves their date of removal forward, so the state has nothing new and collection is unchanged. It costs one record each time that the pin moves, and none if no such blob has gone.

Two traps. A delete counts as erased when the garbage of its time is collected, so the record postpones that too, for the deletes that may have rows in those blobs. My first version went by the snapshot's position,
and overlapping long reads would have postponed a delete for ever. And views read blocks that were added *after* their snapshot, and relied on the pin for that. They still hold it, for the two minutes that a view may lag.
A backup, which only the admin can start, also still holds the pin.
