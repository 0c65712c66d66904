# SL1: A drop could be answered before it was finished, and then take later batches

- Status: fixed
- Kind: lost data
- Test: `TestADropIsAnsweredOnlyOnceItIsFinished` and `TestAChangeIsAnsweredOnlyOnceAllShardsHaveIt` in internal/writer
- Cost: The repeat of a drop or a `PUT` under a key reads the dataset's home once more

**How it showed.** In random interleavings of batches, deletes, drops and changes of width on fake logs, twice in about 10,000 runs. Two tries of a drop under one key were under way.
One began the drop. A read of the other failed, and it was answered with success all the same. A batch was then acknowledged, and the drop's delete took it.

**Cause.** A try that is about to be refused asks whether its key is known, and if so succeeds. But the home knows the key from the drop's first record on.
The check that [CK2's fix](ck2-repeat-takes-later-events.md) added sent any failed read down that path. It could be reached before too: by a try that had found no dataset just before a batch made one,
and by a `PUT` that met a quota, which was then told the settings from before the change.

**Fix.** A try that learns of another's success first finishes whatever the dataset has under way, as the usual repeat always did.
