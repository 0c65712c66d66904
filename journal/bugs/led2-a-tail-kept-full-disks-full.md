# LED2: A tail kept full disks full for five minutes after room was freed

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestATailsPinLastsMinutesUnlessErasureOrAFullStoreWaits` in internal/retention, `TestAnotherClientLearnsThatALargeBlobFoundNoRoom` in internal/blob/blobserver
- Cost: while a tail holds garbage back, its retention worker asks every blob node one question, at most every 5 s
- Upgrade: the fix takes effect with `upgrade finalize`.
- Format: the call `blob.refused`

**How it showed.** Batches of 8 MB filled the disks, and their retention was shortened. Another tenant had a tail open in the same shards. Writes resumed after 313 s, where they now take 29 s.

**Cause.** Tails' pins went early only if a checkpoint had been refused, and a checkpoint fits where a large block does not.

**Fix.** A blob node remembers for a minute that it has refused an object. A worker whose garbage waits for a tail asks them, and evicts the pin if enough have refused to fail a put.
Refusing all objects after a large one would also have done it, but one tenant's largest batch would then stop the others' small ones.
