# Blobs: placement and repair

**Problem.** Copies must spread over 3 to a few hundred nodes, be found while members change, and be rebuilt when a disk is lost, old or damaged. All of it has to work
while the control log is down, and a node can't tell that its own disk is old.

## Placement

Options settled by argument. *Recording each object's nodes in the log* would make every repair a log record. *Hashing each name to nodes* makes every node a peer of every other.
Chosen: a name falls into one of 4,096 groups, and a group to its nodes by rendezvous. That bounds the pairs of nodes that talk.

Plain rendezvous was too uneven for a large fleet, so a node that has 110% of its share is passed over (`TestBalanceAndMovement`, with and without the cap):

| Nodes | Plain: load against the mean | Shares moved by one more node | Capped | Shares moved |
| --- | --- | --- | --- | --- |
| 10 | 0.97 to 1.06 | 0.79 | the same | the same |
| 300 | 0.56 to 1.42 | 0.73 | 0.63 to 1.12 | 2.98 |

The fullest disk sets a fleet's capacity every day, and growth is rare, so the cap stays despite four times the movement. At 300 nodes each has 71 peers. Eighty real nodes in one
process were ready in 1.7 s, and then each spent 3.5 ms of CPU and 8 calls a second while idle (a busy, shared machine). More than 80 were never run. A starting node
does call every member once, so a whole fleet starting together is the one moment that costs a call per pair.

## Repair

There is one mechanism, for a missed put, a wiped disk, an old disk, a damaged copy and a new member alike. Peers compare a running XOR digest per group, list the groups that differ,
and whoever lacks a copy pulls it. Pulling, not pushing, lets the receiver fetch each object once, at its own rate. A wiped node got a million tiny objects back in 67 to 86 s, near the
61 s that its rate limit allows.

Under load some digests always differ, because puts are in flight. I considered leaving young objects out of the digest, which needs a time per object and a scan per round. Looking
three times, 50 ms apart, needs neither.

**A disk can't tell that it is old,** so every start is treated as a rollback: the node's lack of an object proves nothing until it has compared with every member. "Ready" is
deliberately weaker, and lets a minority of peers be down, or one dead node would keep every restarted one out of service.

**Deletes.** Durable tombstones would need their own collection, and proof that every node has seen them. The retention worker already hunts orphans, so tombstones are only an
optimisation: in memory and bounded. An object that outlives them comes back and is deleted again. It can't bounce for ever, because that second delete leaves fresh tombstones
on a majority (`TestDeletesReachANodeThatMissedThem`).

**Dropping a copy** is the one dangerous act. Two sets of nodes with different member lists could each see that the other has the object, and all drop it. So a node counts
only peers that say they mean to keep it, and only if its own list has not changed since it asked. A reader can also ask the new nodes before a move and the old ones after,
so a node is unsure for longer after a move than a search may last.

## What went wrong

- **A damaged copy that was never repaired.** `TestEachDiskIsSpoiledInTurn` failed now and then under `-race`. The object had been deleted while its node was down, and that node's
  copy was then damaged. Digests leave damaged copies out, so the nodes agreed and no one ever mentioned it. I had seen this case and left it to the orphan search, overlooking that it keeps the
  short-of-copies alarm on meanwhile. Now a node asks its peers about damaged copies, and drops one that a majority is sure not to have (`4fd88d5`). With the test unchanged, it went
  from 5 failures in 17 runs to none in 30.
- **Tests that could not fail.** I planted 14 bugs, one at a time: each fsync, a checksum, the quorum, the standing, the hedge. The suite caught 11. The three that it missed were the
  guards on dropping a copy, whose races the test under load never hit. `TestStrayIsDroppedOnlyWhenThatIsSafe` now forces each.

## Known gaps

- A second put of other bytes is refused by the name's own nodes, so it can pass just after all of them have changed. Closing that would take a second round trip on every put or get,
  to guard against a caller's bug with random names. The three callers of `Put` each draw a new name, with 84 random bits or more, for each set of bytes, so none can reach it.
- When more than a minority of disks are wiped together but one is left, the objects that it lacked become "not found" rather than "unavailable". Both are errors to every caller: a query fails the
  shard unless the log shows the block replaced, a compaction fails, a checkpoint gives way to an older one or to the log, and collection goes by the log alone. `TestMostBlobDisksWiped` shows the first two on real
  processes, and exact answers once the disks are restored. Keeping such nodes unsure for good would change only the wording. One thing is lost: the survivor drops a *damaged* copy of such an object.

## Members that are out of date

- **An old list of members is harmless.** A node takes, fetches and drops copies only by a list that it has read from the control log since it started. It takes none unless it is a member, nor once it is drained.
  Every put, delete and offer carries the list's version. A node refuses an older one, and the writer takes the node's list and tries again. A removed node hands on whatever it holds.
  A writer whose list the control log has not confirmed for 10 s needs an answer from one node more than a majority, since two that were forced out while silent may not know it.
  If all of an object's nodes were forced out while silent, the put succeeds, but the shard refuses the record: batches, compactions and checkpoints carry the version that they were put by, and a forced removal returns only once every shard requires a later one.
  What those nodes alone held from before that is given up, unless they return and hand it on.

## The limits of absence, names and deletes

- **Not found** is said only when fewer than a majority of one object's copies could be on nodes that are silent or *out of sync*. Otherwise the answer is "unavailable",
  and a listing is marked incomplete. A node is out of sync from its start, or a change of zones, until it has compared copies with every other member, and for 6 s after moving copies away.
  A node that started empty stays out of sync until it has met one that did not. So with most disks wiped, lost objects are "not found"; queries
  and compactions that need them fail all the same, and nothing is collected on that word.
- **Other bytes under a used name** are refused. This is a guard against bugs, not a lock: a node that lacked the object may serve the other bytes until the
  client takes them back or repair finds them outvoted, and just after all of a name's nodes have changed, the second put may go unnoticed.
- **Delete** returns once a majority know. A node that missed it learns from its peers, which remember deletes for as long as any node is away, across restarts, and for 10 to 20 minutes after that.
  Memory has the last 524,288, and earlier ones take 16 bytes each on disk. If they can't be written, or take over a 64th of a disk that is full, or after a power cut just after the delete, the object comes back, and the retention worker's search for orphans deletes it again.
