# RS1: Late word of a lost drop still cleared a restored dataset if two nodes had paused

- Status: fixed
- Kind: lost data
- Test: `TestLateWordOfALostDropFromTwoNodesClearsNothing` in internal/writer
- Cost: Widening a dataset whose name was dropped before asks its home one more question for each new shard that has had the dataset

**How it showed.** In a model's review of [RN1's fix](rn1-late-word-of-a-lost-drop.md), on fake logs. Two nodes had read the settings of a dropped dataset, and paused before they widened it.
The home lost the dataset altogether, so the round of reconciliation did not find it. The first node woke, and told a second shard the name. The other woke, saw that the shard knew the dataset, and told it of the drop.
That outranked the next dataset of that name, and a restore kept none of its batches.

**Cause.** The fix took any trace in the shard for one that a round would find. It may have been left after the round.

**Fix.** Having seen the trace, the node asks the home again, and tells the shard only if the home still has those settings. The trace is then older than any loss of them.
