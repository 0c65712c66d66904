# HIS2: a paused ingest node brought deleted samples back

- Status: fixed from cluster version 5
- Kind: deleted data returns
- Found by: a model's outside test of fe104f07
- Test: `TestAHeldTryOfSamplesUndoesNoRemoval` in internal/ingest, and `TestStoredHistoryOfProtection` in internal/shard

**How it showed.** An ingest node paused with remote writes in hand. Their senders had them saved by another node, and the samples were deleted. The node woke and saved the first tries. A drop was undone in the same way.

**Cause.** A batch of samples has no key and no marks, so a shard refused it only once its life of two minutes was over.

**Fix.** [The home keeps recent removals](../deleted-samples.md), and a shard voids samples that were screened before its last one. A held try's samples that a delete bars are left out. If the try has others that the removal may have taken, which are those of a drop and those dated after the delete, it gets 503.

**What is left.** For those others, the try must be known to have arrived over 100 ms before the removal. A node does not notice a pause of under a second that comes before it reads the request. So the sender's other try and the removal would both have to fit in that pause.

**Cost.** A write of samples that is in flight during a drop or a replacement may get 503. The rest is on the design's page.
