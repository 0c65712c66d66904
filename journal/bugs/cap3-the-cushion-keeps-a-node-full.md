# CAP3: The cushion kept a deposed sequencer low on space

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestADeposedSequencerIsNotKeptShortOfRoomByItsOwnEntries` in internal/log/sim, seeds 5 to 9
- Cost: a node that is low on space goes through its replicas at each tick while it has uncommitted entries

**How it showed.** A log node with 12 to 16 MiB free lost its large packets during a burst of batches, and was then paused for 8 s. Once back it stayed `disk_full` and behind for the 20 to 45 s that were watched, while clients were served. When a peer was killed it was fed, and was full no longer. That happened in 4 of 11 runs with [DSK5](dsk5-a-deposed-sequencer-stayed-low-on-space.md)'s fix and 1 of 9 without, over various settings: too few to tell them apart.

**Cause.** `InFlight` counted the stranded entries twice, so the reserve kept a cushion for them. `checkHealth` gave that room back only once, against the spare room, which leaves out the reserve. The simulator had no cushion. With one, 3 of 5 seeds showed the bug.

**Fix.** `InFlight` leaves stranded entries out. They can commit only after a later sequencer has sent them again, and the server holds room for each frame before the node sees it.
