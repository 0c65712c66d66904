# LED6: A half-done delete took events that were sent after a later replacement

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAHalfDoneDeleteSparesWhatFollowsALaterReplacement` in internal/ingest
- Cost: none
- Upgrade: the fix takes effect with `upgrade finalize`.
- Format: section 125 in a Delete

**How it showed.** A delete was in the home when its ingest node was paused. The dataset's events were replaced, and 24 batches were acknowledged. The node woke and copied the delete to the other shards, and 3 to 11 events were left.

**Cause.** [Only the home knew](cor3-held-drop-takes-a-later-replacement.md) that a replacement had followed a delete. Copies named their drop, but no generation.

**Fix.** A copy names the first generation that follows its delete in the home, and a shard that has reached that voids it. A repeat tells which came first by the replacement's position, which is in the settings. The delete succeeds once the replacement is finished, as after a drop.

At first the settings had that position only if the dataset had several shards, which missed one that narrowed, was replaced and widened again. Now they have it if the width has ever changed.
