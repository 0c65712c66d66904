# P5: A retention worker that could not reach the blob store kept its stand-bys from ever stepping in

- Status: fixed
- Kind: hang
- Test: `TestAStandbyStepsInForAWorkerThatCannotReachTheStore` in internal/retention
- Cost: none. While the first worker is sick, rounds come every 30 s and not every 10

**How it showed.** With one of two workers cut off from the blob nodes, its shards were never checkpointed, trimmed or erased again.

**Cause.** A round appends Release even if its checkpoint has failed, and stand-bys counted their wait from the last Release.

**Fix.** A stand-by remembers when a checkpoint or a collection first fell due, and counts from then until the result shows in the log. Leaving out the Release would not have done: it also forgets keys and closes eras, and a worker whose deletes alone fail would still have blocked collection.
