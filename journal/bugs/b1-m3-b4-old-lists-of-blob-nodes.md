# B1, M3, B4: Writers and blob nodes acted on old lists of members, and data ended on removed nodes alone

- Status: fixed
- Kind: lost data
- Test: `TestAWriterWithAnOldListSavesOnMembers`, `TestNodesThatHaveNotReadTheListTakeNothing`, `TestNothingIsHandedOffByTheFoundingList`, `TestNoCopyIsDroppedByAnOldList`, `TestTwoRemovedNodesAcknowledgeNothingToAWriterAsOldAsThey`, `TestADrainedNodeStaysDrained` and `TestRemovedNodesHandOnWhatTheyTookBeforeTheyHeard` in internal/blob/blobserver
- Cost: a blob node that starts while the control log is out takes no puts and repairs nothing until it is back; once that log has been out for 10 s, a put needs three nodes to answer instead of two; one more round trip for a writer that has not heard of a change of members; a version in every put, delete and offer
- Upgrade: A blob node that starts while the control log is out serves reads, but takes no puts and is not ready until that log is back; and while that log is out, writes need three blob nodes on different hosts to answer.

## How it showed

- B1: an ingest node was paused while the three blob nodes were replaced. It then saved batches on the removed ones, and acknowledged them.
- M3: a compactor that started while the control log was out merged old blocks onto the removed founders, and the inputs were collected.
- B4: blob nodes that started before the control log handed every copy of some blobs to removed founders.

The documents admitted the last as "take no node down while that log is out".

## Cause

Every process starts from the founders, and a blob node stored whatever it was sent, and dropped copies by whichever list it had. A node that was no member never handed anything on.

## Fix

1. A node counts only on its own word. It takes, fetches, drops and vouches for copies only by a list that it has read from the control log since it started, and only if it is in it. Keeping the list in its folder would not do, since that may be wiped or old.
2. A draining node that is empty takes nothing more, and says `drained` only with no put in progress. It stands in for nobody.
3. The list has a version, which goes with every put, delete and offer. This covers a node that was removed while silent: its peers refuse the writer, who takes their list and aims again, and they do not say `Kept` to an offer made by an older list.
4. A removed node hands on what it holds, so a put that it took before it heard is not stranded.
5. That left two nodes that were removed while both were silent, and that wake cut off together with a writer as old as they are. Such a removal now takes `--force` (NB2), which returns only after 10 s. A writer whose list the control log has not confirmed within 10 s needs an answer from one node more than a majority. Refusing all its puts would be simpler, but would stop ingest whenever the control log is out. Forcing out three silent nodes, or the only one with `--replicas 1`, gives up data by itself, and what is written afterwards is the subject of NY3.

`TestReadyIsNotWonOnTheFoundingList` used to wait for the node to be ready on the founders. It now requires that it is not, and its other checks are unchanged.
