# WRI6: A retry brought dropped documents back, if its first try had only repeats

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test
- Test: `TestARetryOfNothingButRepeatsDoesNotUndoADrop` and `TestARetryOfARequestThatWasKnownByItsMarkDoesNotUndoADrop` in internal/gateway/elastic
- Cost: a request of nothing but repeats takes two records and two remembered keys, and one that is found by its mark takes one of each. A batch that needs a lookup asks the log one more question

A shipper batched 50 stored documents anew, and got 201. The dataset was dropped, the same bytes came again, and the documents were back.

**The cause.** A request of timed repeats left no receipt, since marks would answer its retry. A drop takes the marks, and only a receipt tells a retry from a reload. The same went for a request without ids that had been answered by its mark.

**The fix.** A request of nothing but repeats always gets a receipt. One that is answered by its mark leaves a note, which stands for the mark for a key window, or until a rollback. The note is no receipt, because a receipt would say that all of the request's events were saved.

**What is left.** A dataset that was salvaged without its keys gives no new receipts of this kind for a key window. Such a request then succeeds without one.
