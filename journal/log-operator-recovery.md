# Recovery by an operator

**Problem.** `node vouch NAME` meant two things at once: "this disk is not an old copy", and "go on from whatever can be reached". An operator who truthfully said the first got the second.
With log-3 stale, log-2 wiped and log-1 slow to boot, it lost 100 acknowledged events and undid 5 deletes, in silence. It also did too little: it named one node, so a nine-node cluster needed six vouches, and with
two of three nodes gone it exited 0 and left a log that could never elect anyone.

**Options**, settled by argument.

1. *Keep the flag in the protocol, and add a second for loss.* No node sees every disk, so none could say beforehand what would be lost, and a forced change of voters by several nodes at once needs agreement, which is what is missing.
2. *A planner that tells each replica its epoch and bar.* A survey is stale by the time it is used, so safety would rest on the planner.
3. *A planner for the report and for losses, with the harmless case left to the nodes.* Chosen. Vouching only changes which reports count, and the nodes still need a majority of them. A wrong or stale plan can't make it lose anything.
   The 30 s timer went: the word is about one run of one process, and stays true for that run.

**Positions skip.** The old vouch took a position from 31 back to 12. A running query node would have ignored records 13 to 31 of the new history, and its caches are keyed by block numbers that would be given out again.
I considered clearing each cache, and numbering blocks from the position. Every later cache would have had to remember it. So a process that sees the skip builds itself again, which covers them all.
With that switched off, `TestAcceptedLoss` gets a count of 1,000 where 1,500 is right.
Reading the control machine for the same fault found that tenant ids would be reused, and a new tenant would have owned a lost one's datasets.

**What a returning replica does.** Writing its records to a side file and rejoining needs a format, a reader, and an fsync for each of 8,192 logs under the node's lock. Freezing it in place needs one bit, and leaves a folder that
is still a valid disk. The price is that the node holds no live replica of that log until an operator moves the folder.

**What the simulator found.** I had ranked copies by their last entries, and had the source refuse if its own had changed since the survey. But a sequencer whose followers were wiped still takes records, and feeds them. In 7 of 100 seeds
a follower was picked, the sequencer was one entry further by the time it heard, and it was given up for a record that nobody had acknowledged. A sequencer now outranks its epoch. In 6 more, the survivor was the one with the bad clock,
and stamped records three hours ahead, which would have expired events. It now refuses.

**Noticed.** "Readers get a gap" had never worked: a reader answered a gap by loading a checkpoint from before it, for ever. It now takes the log's own state when no checkpoint is recent enough.

**What a model's review found**, each on real processes.

- *A true word still lost writes.* A loss is accepted on log-3, which takes writes and then goes silent. log-1 and log-2 return, and `--vouch` said "loses nothing" and revived the old logs. The plan now compares them with what the ingest node has read of the control log.
- *`init` lost writes.* On two replaced disks it made an intact majority, and the logs resumed from the stale third in silence. It now asks the running log nodes first.
  I also tried having the nodes distrust a replica that has never known an epoch while another has records. But that is also how a young cluster looks when one founder was cut off and another lost its disk, which must resume by itself:
  5 of the first 1,433 seeds stalled, and 3 of 4,238 when only a majority of such replicas was distrusted. So it was dropped.
- *Silent is not stopped.* A planner that could not reach two healthy nodes advised `--accept-loss`. Surveys now name the peers that each node hears, and nothing is done while a silent voter is among them.

**Three more holes**, each reproduced on real processes before it was mended.

- *`init` while every log node is down.* I first meant to give each formatted disk an identity that its peers remember, which needs a stored format and a rule for peers that never met it. Founding in two steps needs neither: the log can't
  leave epoch 0 until every founder has recorded that it is in use, so an unused disk that hears of a later epoch convicts itself. The young clusters that stalled under the earlier rule can no longer arise. The price is one more round of messages, once in a cluster's life.
- *`--vouch` after every node has restarted.* The evidence must lie outside the log nodes. The blob store was the obvious place, but two lost hosts of three take its majority too, just when the mark must be written.
  So each node that stores nothing keeps a small file. At first they noted only what they had read. The test then found a query node that had read nothing in the second before the power cut, and answered from the old replicas, so the planner now tells them as well.
- *A home shard that loses a widening.* Its other shards' events vanished from queries, and their receipts called lost batches duplicates. Discarding whatever the home has forgotten is simple, but gives up intact events and leaves those receipts.
  Reusing the restore's reconciliation needs every shard's snapshot in one process. So the shards concerned are suspended and mended through their logs. A shard with a loss refuses until then, so an interrupted command costs time and no answer.
  The price: if some log has no copy at all, the shards with a loss stay unavailable, since nothing shows which datasets they share with it.

**A minute for nothing.** After a power cut, `--vouch` sometimes ran while one log node was still starting. Its word did not cover that node, yet the command waited its full minute for the logs. It showed as a checker run with a stall of 61 s.
The plan now says which logs have been vouched for, and the command waits only for those.

**Not covered.** A false word (an old copy, vouched for) can't be seen, unless a running node has read further in the control log. Nor can `init` on every log node's disk, on hosts with no blob folder left: that is a new cluster.
A node that was down during an accepted loss knows of it only once it has read the new history. Nodes that were only cut off, and are a majority, serve the old generation to such nodes until they meet the new one. Blocks that only the given-up records name are collected as orphans.

## How a loss is accepted, step by step

The plan checks the word where it can. It does nothing while a log node still hears from a silent voter. And if a running node that stores nothing has seen a position of any log that its intact disks don't reach (ingest nodes note theirs on disk every 2 s),
or any node has seen any log in a later history (see below), those disks are old copies or were left behind by an accepted loss. Every log that waits then needs `--accept-loss`.

**No majority is intact.** The others may have committed records without those that are left. Only `--accept-loss` goes on, by **restarting** the log from the latest copy:

- That replica commits its whole tail, becomes the only voter, and begins a new **generation**, which is the upper half of its epochs. Other nodes then join as learners.
- The control log goes on from the latest state that the planner or 16 other nodes have, if that is later than the copy. So while any of them runs, no tenant, revocation or change of members is lost.
- Positions skip to a later **history** (their upper bits), and all below is trimmed. So no position names two records, none goes backwards, and every reader meets a gap.
- A process that sees a shard change history builds itself again from nothing (`log.WatchHistory`), since block numbers are used again and any cache may hold what was lost. Each append names the history that its process has seen, and the sequencer refuses it in another, so a record that was planned before the loss can't land after it. Tenant ids skip too, so that a new tenant never inherits a lost one's data.
- Replicas of different generations never work together. One from an earlier generation rejoins empty if the new one began with all that it holds. Otherwise it is **given up**:
  it notes that on its disk, keeps its data, takes no further part, and makes its node not ready. The node's other replicas move away if they can.
- Replicas that were away can't know of the new generation. So the nodes that store nothing keep each log's latest history in their folders (`highwater`): the planner tells them, they ask eight others as they start, they note what they read, and none acknowledges a write before its history is on its disk.
  A sequencer turns away a reader from a later history, and those nodes refuse replies from an earlier history, so the old replicas are never believed again, even if they resume by themselves because the new copy was wiped.

**Reconciling.** A shard that has lost records has gone back in time, and the others have not. A dataset's home may have forgotten a widening, and its other shards may hold receipts for batches that are gone.
So that shard answers no question and takes no batch until `recover` has run a round (`rollback/round.go`), which needs every log:

1. Suspend the shards of each dataset that has had several shards, one of which lost records. They refuse batches, deletes and changes of settings.
   If the copy names blocks that the lost records had merged and collected, **salvage** their datasets from the last checkpoint in the blob store. A checkpoint has only the latest keys. If it adds batches without theirs, all of that dataset's shards refuse the unknown keys that may be theirs, until those would have been forgotten. Other datasets are left alone.
   While a shard that has had a loss still lacks a block, its orphans are not collected, since one of them may have that block's events.
2. Give all of a dataset's shards the latest settings and width that any has, and put every shard with blocks in the read set.
3. Drop the receipts of lost batches, and copy the others to the shards that now own their keys. List datasets that a directory shard has lost. From now on, refuse copies of the deletes that a home has lost.
4. Begin [a new epoch](../docs/operations/recovery.md#sending-lost-calls-again) in every shard, and put a collection hold on the eras of the lost records' blobs.
5. Resume the shards, those with a loss last. A round that is cut short is simply run again, and voids the records of the one before.

A node refuses orders that were planned for an earlier run of it, and refuses a restart if its clock is a minute ahead of the planner's, since a sole voter stamps by its own clock.
A log of which no copy answers is never started empty.
