# Starting while the control log is down

**Problem.** Running nodes go on without the control log, but one that restarted had no tokens, and served nothing, though its shards were well.

**Options**, settled by argument.

1. *A copy in the node's folder.* It may be of any age. A node that was off for a month, or restored from a backup, would honour tokens that were revoked long ago. A new node has none.
2. *Read it from a surviving replica without a quorum.* That replica may be an old disk which has not caught up, and there may be none.
3. *Take the latest copy among running nodes.* Chosen. Every role follows the control log, so there are many, none comes from a disk, and the new node is in the position that the contract already allows for one that is cut off.

Storage nodes do not borrow, because they place copies by the list of members, and that must be no older than their process. After a power cut nobody has a copy, and the control log has to come back first.
