# STO1: Blob nodes that returned after an accepted loss deleted the events that it had kept

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestVoidedDeletesTakeNoCopy` in internal/blob/blobserver, `TestDeletesAreVoidedBeforeShardsAreReconciled` in internal/api
- Cost: after an accepted loss, blobs that were rightly deleted may be copied again before the search for orphans takes them
- Upgrade: the fix needs `upgrade finalize`. Until then, bring the blob nodes back before you accept a loss.
- Format: the control record `void_deletes` and the state's `deletes_from`, from cluster version 3. A blob node's `DELETES` then has a mark.

**How it showed.** A loss was accepted on the one host that had been off while its blocks were merged and collected. All events were answered. The other blob nodes returned, told it of their deletes, and the events were gone.

**Cause.** The deletes that a node holds for an absent peer outlived the records that had ordered them.

**Fix.** Before each round of reconciliation the control log gives the list of members a new version, and only deletions under that version or a later one count. Every delete, offer and survey already carried the version, so no message changed.
A node forgets its deletes before it goes by the new list, and obeys no peer whose list is older than its own.

**Not chosen.** Seeding the deletes' hashes with that version needs no file to be removed, but a node reads its segments before it has the list, and would drop the copies that it had just fetched again.

**What is left.** A retention worker that is paused in the middle of a deletion, across the whole recovery, aims it again by the new list. That harms only if no checkpoint could be reached: see [STO2](sto2-stale-copies-prevent-a-salvage.md).
