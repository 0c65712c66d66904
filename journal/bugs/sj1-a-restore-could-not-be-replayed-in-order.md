# SJ1: After a restore, calls that were sent again in their old order were refused

- Status: fixed, in code that [epochs and collection holds](../recovery-epoch.md) have since replaced, along with some of these tests
- Kind: wrong answer
- Test: `TestARestoreIsReplayedInItsOldOrder` in internal/writer
- Cost: After a restore, the repeat of a delete or a drop takes the events of a batch whose UUIDv7 is older than its own, even if that was first sent later, as by a sender that makes its keys long before it uses them

**How it showed.** On real processes, with no fault. A backup raced batches and deletes, and after its restore each was repeated under its UUIDv7, in the old order. The deletes got 422 `key_expired`, and their events stayed.
That breaks promises 83 and 118. It came with [CK2](ck2-repeat-takes-later-events.md)'s fix, before which this order gave exactly the old state.

**Cause.** Any batch since the restore barred the repeat, even the one that had just been sent again for the delete to take.

**Fix.** After a restore, a batch under a UUIDv7 from before it bars only calls whose keys are no younger (`noteBatches` in internal/shard). A batch that was begun before a delete preceded it or overlapped it, so the delete may take it.
New batches, those from after the call, and those whose keys tell no age bar it as before. Nothing changes after an accepted loss, where the old order is unsound.

**What is still refused.** A delete that began after the backup's cut, if later batches are sent again first. That includes one from while the blocks were being copied. To accept it would take events that were acknowledged after it.
