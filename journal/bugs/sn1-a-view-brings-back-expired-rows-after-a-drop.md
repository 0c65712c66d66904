# SN1: After a drop, a view could count expired rows of the dropped dataset in the next one

- Status: fixed
- Kind: wrong answer
- Test: `TestAViewKeepsNoExpiredRowsOfADroppedDataset` in internal/query
- Cost: A drop has the dataset's views built again, and each node that had some logs one warning

**How it showed.** By reading, while looking for the cause of [SN2](sn2-a-pane-over-expired-times.md), and then in a test. A node's views could not advance, for want of one block; a paused node is in the same state.
Meanwhile retention emptied a shard, the dataset was narrowed and dropped, and the next one of that name grew into the shard. A count over its 10 events gave 1,010, and went on doing so.

**Cause.** Views don't subtract expired rows. A reader leaves out the panes below its snapshot's expiry, and the next advance discards them. That rests on the expiry never falling, but a drop ends it.
Mostly the drop's delete then subtracts the rows. A shard that has left the read set gets no such delete. One that is empty ends its expiry when it hears of the drop, a moment before the delete comes.

**Fix.** No view serves a snapshot, or advances to one, whose settings have another last drop than its own (`droppedBetween`). A shard's settings have the drop before anything ends its expiry.
