# CON3: Repartitioning forgot a source's DELETE, so offsets counted twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of d33a325
- Test: `TestTheRepeatOfASourcesDeleteGetsItsFirstAnswerAtAnyWidth` and `TestALateTryLeavesTheNextSourceOfItsNameAlone` in internal/ingest
- Cost: a `DELETE` with a key reads up to 14 shards once more. A handover may take one more record for each taker
- Upgrade: the fix for late batches takes effect with `upgrade finalize`
- Format: section 142, as in [STR1](str1-late-try-extends-a-restarted-source.md)

**How it showed.** After a change of partitions, the repeats of `DELETE`s under their keys ended 8 of 8 newer sources. And 5 of 8 tries that had been on their way at a `DELETE` started their sources again.

**Cause.** Only the shard that had the source then remembered the call's key and its time, and a handover moved neither.

**Fix.** The time is now kept beside the dataset's sources, and is handed over and checkpointed with them. A shard tells the last 256 apart, and one time stands for all earlier ones, so none is ever forgotten. For the key, a `DELETE` first asks every shard that the source can lie on, as it already did for its copies.

A `DELETE` that got 404 left no trace at all, so its repeat ended a later source at any width. Its key is now remembered too.

**Another way,** not built: note the call in the home too. That takes two records, between which a node may die. And the shard that takes a held batch could not check it.

**What is left.** A recovery that itself moves a source's key, after a loss in the middle of a change of partitions, moves live sources with their times, but not the times of those that have not begun again.
