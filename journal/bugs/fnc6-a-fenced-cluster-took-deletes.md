# FNC6: A fenced cluster acknowledged deletes

- Status: fixed
- Kind: deleted data returns
- Found by: a lead of a model's outside test
- Test: `TestACloneDeletesNothingInSharedFolders` in test/scenario
- Cost: as a batch does, a delete or a drop waits up to 2 s for a new ingest node's first look at the store

**How it showed.** A cluster on cloned or rolled-back log disks refused batches, but answered deletes and drops with 200. Once it was put back on its latest disks, as its own message advises, those events were there again.

**Cause.** [The fence](a7-clone-of-a-whole-disk.md) stood only before the store, and a delete stores nothing.

**Fix.** A delete and a dataset's drop ask it too. Like batches, they are not refused while it is in doubt.

Changes of settings, rules, tokens and tenants are still taken, and hold only on those disks. Queries go on there, so a revocation has to work.

**A lead that was no bug.** `--accept-loss` on a clone from before `finalize` leaves the fence up since [FNC2](fnc2-old-loss-opened-the-fence.md). `TestOnlyOneClusterOwnsAStore` now has that case.
