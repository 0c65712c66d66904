# DSK5: A deposed sequencer stayed low on space because of its own entries

- Status: fixed
- Kind: hang
- Found by: a lead from a model's outside test, confirmed in the simulator, and later on real nodes
- Test: `TestADeposedSequencerIsNotKeptShortOfRoomByItsOwnEntries` in internal/log/sim
- Cost: a node that only its uncommitted entries make low on space goes through its replicas at each flush

**How it showed.** A sequencer with a small disk was cut off, and took records until it was low on space. Once it was back it said that its disk was full, and fell behind for good, while the other two served.

**Cause.** Uncommitted entries count twice more against the room, for what they may add to a state. Only a later sequencer's entries replace them, and a follower that is low on space is sent none while a majority has room.

The lead blamed [FUL1](ful1-a-delete-on-full-log-disks.md)'s fix. But the test also fails without that fix's term, since the burst then goes on until the room is really gone.

**Fix.** A follower whose last entry is from an earlier epoch than its sequencer's does not count that log's uncommitted entries as growth. In the simulator, the room that was held for them is then enough for it to be fed.

On real nodes the reserve held that room a second time, which was [CAP3](cap3-the-cushion-keeps-a-node-full.md). If something else has taken that room meanwhile, the node is low on space like any other, and keeps the entries until it is fed.
