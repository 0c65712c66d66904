# CK8: After an accepted loss, the repeat of a delete was refused although no event could have come after it

- Status: fixed, in code that [epochs and collection holds](../recovery-epoch.md) have since replaced, along with some of these tests
- Kind: wrong answer
- Test: `TestARepeatIsNotRefusedWithoutCause` in internal/writer
- Cost: none

**How it showed.** In the check from outside, on the first fix of [CK2](ck2-repeat-takes-later-events.md), which was never released. A dataset was narrowed and then had a delete, and its home lost both. The repeat got 422 `key_expired`, and the deleted events stayed.

**Cause.** Any lost change of width, and any salvage, put a dataset's deletes in doubt.

**Fix.** Only a shard that may have joined the read set since, or a salvage that has brought batches back, does so. If a round is cut short, the next may no longer be able to tell, and refuses.
