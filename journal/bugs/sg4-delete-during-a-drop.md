# SG4: A delete without a key that came during a drop struck the next dataset

- Status: fixed
- Kind: lost data
- Test: `TestADeleteDuringADropSparesTheNextDataset` in internal/writer
- Cost: A delete without a key gets 503, and must be sent again, if a drop of a dataset with several partitions ends just while it is being written

**How it showed.** In random interleavings of batches, deletes, drops and changes of width on fake logs, with pauses and no loss.
A delete without a key got into the home shard after a drop's own delete, but before the drop's end. Its node paused before it had copied it to the other shards. The drop ended, and the delete's repeat got 404.
The dataset was made anew, widened and filled. The node woke, and deleted the new events in every shard but the home.

**Cause.** Since it followed the drop's delete, it counted as a delete of the next dataset, so the other shards did not void its copies. A repeat that succeeds overtakes the copies in every shard, but one that is refused is noted only in the home.
With a key this can't happen: the home knows the key, so the repeat finishes the delete and is not refused.

**Fix.** A delete without a key is copied into the next dataset only if the drop had ended when the delete was checked. If the drop is still under way, it takes all that the other shards have, so the delete finishes it instead.
If it has ended meanwhile, there is no telling which came first, and the sender is told to send the delete again.
