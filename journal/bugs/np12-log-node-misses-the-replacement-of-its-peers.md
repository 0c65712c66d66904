# NP12: A log node that was away while all its peers were replaced never became ready

- Status: fixed
- Kind: hang
- Test: `TestANodeThatMissedTheReplacementOfAllItsPeersFindsItsLogs` and `TestAReplicaWhosePeersWereRemovedKeepsItsRecords` in internal/log/sim
- Cost: A replica that has had no sequencer for a few seconds sends one small message to each live log node every 3 to 4.5 s. No format changes.

**How it showed.** log-1 was paused or cut off while log-2 and log-3 were drained, removed and switched off. On its return it kept its replicas of the logs that no longer belonged on it. It was not ready for good, `shardlog status` failed, and a drain of it did not end. The logs served elsewhere, and nothing was lost. A restart cured it.

**Cause.** Nobody writes to a former voter, so it has to ask. A replica that had recovered asked only the voters that it knew of, and all of those were gone. One that was recovering asked further, but not while a dead voter was still a member.

**Fix.** A replica that stays without a sequencer probes every live log node (`searchWidely`). The sequencer answers as it does any probe. So the proof on which a replica is dropped has not changed: a sequencer's word that the committed voters leave it out. The reports on these probes are no evidence for a recovery. They only end a pledge whose voters have changed, which would otherwise make the replica ignore a sequencer that wants it back.

**Test.** In the simulator a node is cut off, paused, restarted or bound by a pledge while its logs move away, and its former peers are then stopped. The second test has the peers removed without a move, so that the replica is the last copy and must stay. On real processes, both the pause and the partition now end with a whole cluster.
