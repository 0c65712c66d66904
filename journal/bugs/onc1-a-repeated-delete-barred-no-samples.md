# ONC1: a delete that was repeated by its positions barred no samples

- Status: fixed, with a rest that is open
- Kind: deleted data returns
- Found by: a model's outside test of [the fix for samples](../deleted-samples.md), in no release
- Test: `TestARepeatByPositionsBarsTheSamplesThatItTakes` in internal/dataset

**How it showed.** A restore lost a delete of samples, which was then repeated by its positions. Their sender was still retrying, and all of them came back when the replay period ended.

**Cause.** The home listed a repeat only as a bar to replacements, since a repeat must spare what was saved after the rollback.

**Fix.** A repeat is listed as any other delete is, and as a bar to replacements too. Its range of times is that of the blocks which it does not spare.

**What is left.** An accepted loss may take the home's note of a key that is no UUIDv7, while that key's samples survive in another shard. The key then passes for new. This was read, and not run.

**Cost.** The condition of a repeat counts twice towards `pending_delete_bytes` in a dataset of samples. A lost write that had followed the first delete under a new key is left out like a retry, if it matches within that range, and its sender is told so.
