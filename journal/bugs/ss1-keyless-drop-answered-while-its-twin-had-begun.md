# SS1: A drop without a key was answered while its first try had begun, and that took later batches

- Status: fixed
- Kind: lost data
- Test: `TestADropWithoutAKeyIsAnsweredOnlyOnceItsTwinIsFinished` in internal/writer
- Cost: A drop without a key that finds no dataset reads its home once more

**How it showed.** In a model's review of [SL1's fix](sl1-drop-answered-before-it-was-finished.md), and then on fake logs. The repeat found no dataset, and paused before it noted that. A batch made the dataset, and the first try began to drop it, and paused.
The repeat was answered 404. Another batch was acknowledged, and the drop took it.

**Cause.** The note stops only a twin that has yet to begin. With a key its verdict says that another try has succeeded, and without one it says nothing.

**Fix.** After its note, a drop without a key finishes whatever the dataset has under way.
