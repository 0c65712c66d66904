# X3: One unreadable block kept other blocks' deleted events on disk, and in the end had every delete refused

- Status: fixed
- Kind: hang
- Test: `TestLostBlocksHoldUpNoOthers` in internal/compactor
- Cost: deletes by time may take a dataset to twice its limit of pending deletes

**How it showed.** With every copy of one fresh block damaged, 201 intact blocks were never merged, and an event deleted from one stayed on disk. At the limit of pending deletes, even the delete that would have removed the lost block was refused.

**Cause.** A job failed whole if one input failed, and was planned again with the same inputs. A delete stays pending until every block has been checked against it.

**Fix.** Merges, erasure and searches go on without a block that is missing or damaged, and leave it out of all jobs for 10 s, so that many such blocks can't fill a job either. The block is never dropped, since its disk may return. The compactor reports its times, and a delete of those times is let in at the limit.
