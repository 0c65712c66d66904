# M2, X2, M6, S14, L5, NR6: After an accepted loss, nodes went on from the history that was given up

- Status: fixed
- Kind: wrong answer
- Test: `TestAcceptedLoss`, `TestAcceptedLossOfAHomeShardAcrossAWidening` and `TestAcceptedLossKeepsWhatRunningNodesKnow` in test/scenario; `TestReplicasThatReturnAfterAnAcceptedLossAreKeptApart` and `TestSeedsWithAcceptedLosses` in internal/log/sim
- Cost: cold caches after a loss, and calls get 503 for a moment while each node builds itself again. A node that stores nothing starts up to 0.5 s later if a peer is silent

**How it showed.** Query nodes answered from lost records and from caches by block id (M2, X2). A log node that returned brought the old history back (M6). Other shards took new deletes for repeats (S14). Readers never got past the trim point (L5).

**Cause.** A vouch used positions, epochs and block ids again.

**Fix.** [Generations, histories and reconciling](../log-operator-recovery.md) closed all five, and their reproductions hold with `--accept-loss`. What is kept by a position or a block id was then checked:

| What | Why it is safe |
| --- | --- |
| Block cache, results, views, ingest's routes, alert runners | In the process, which builds itself again. The disk cache is emptied at each start |
| Calls between query nodes, and searches for a compactor | They carry blob names, and no cached ids |
| Saved slices | In the catalog, and one from a lost position is void |
| Compactions, restamps, deletion vectors, copies of deletes | Were not: see [M7](m7-records-from-a-lost-history.md) |
| Ids of alerts' changes | They include the record's time |

A node that was down during the loss knew of it only once it had read the new history, and until then believed the replicas that were given up (NR6). It now asks eight peers as it starts.
If all of those are silent too, nothing that it can reach knows better.

The simulator now gives up at random under load, once or twice and also from a disk that was given up before, and brings the lost disks back among crashes and partitions.
`SHARDLOG_SIM_GIVE_UPS` is its number of seeds. About 10,000 new ones, over several builds, found one bug: [NR12](nr12-old-history-confirms-a-reader.md). 124,000 new seeds of `TestSeedsWithAWitness`, which vouches truthfully at random, lost nothing.
