# NP13: A replica did not count as durable while a rewrite copied its chunks

- Status: fixed
- Kind: hang
- Test: `TestAReplicaStaysSoundWhileItsChunksAreCopied` and `TestReplicasAreSoundSoonAfterSwampedDisks` in internal/log/sim
- Cost: none

**How it showed.** Seed 7000599 of `TestSeedsWithSwampedDisks`, on c4440ab. A minute after healing, two of a log's five replicas had all its records, but were not yet sound. No safety rule was broken, and they were sound 17 s later.

**Cause.** A replica is durable once its last record is, and its votes, acknowledgements and reports wait for that. The chunks that a rewrite copies counted as such records, though the originals stay until the copies are synced. A rewrite puts a copy in every batch, so the replica was never durable until its turn was over, and each of its answers waited for an fsync that it did not need. That seed had drawn chunks of one entry, so the turn took over a minute.

**Fix.** Nothing waits for a copied chunk or a part of a state (`writeInert`). They mean nothing until a checkpoint names them, and the replica does wait for that.

**Test.** The fix changes when messages leave, and so what the seed does. It is kept, with its limit, and a script now shows the cause.
