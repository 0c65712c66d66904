# DUR2: A query node that could read no history stayed ready

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAStoreOfWhichFewNodesAnswerCannotBeRead` in internal/blob/blobserver
- Cost: none

One host of seven could not call the other hosts' blob ports. All of its query node's exports failed, yet it said that it was ready, so a balancer went on using it.

After a failed read, a node probes the store with a listing. That succeeds if any one blob node answers, and the host's own always did. The probe now fails if under a third of the blob nodes answer.

To repeat the failed read, or to go by the listing's `Incomplete`, would be wrong. Two dead blob nodes of seven, or one lost block, would then make every query node unready, while nearly all data can be read. The price is that a node which is cut from a smaller part of the store still stays ready.

**FLT2.** A model's outside test found that the fix counted nodes alone. With hosts of 1, 1 and 5 blob nodes and the large one away, one failed put left the others' ingest nodes unready, though two copies of everything answered. The probe now counts hosts, since copies are spread over those. `TestAStoreCanBeReadWithoutItsLargestHost` shows it.
