# CAP3: The cushion keeps a deposed sequencer low on space

- Status: open
- Kind: hang
- Found by: a model's outside test
- Test: `TestOpenBugs/DSK5` in test/known is expected to fail. It is a race, and often holds
- Cost: none

**How it showed.** A log node with 12 to 16 MiB free lost its large packets during a burst of batches, and was then paused for 8 s. Once back it stayed `disk_full` and behind for the 20 to 45 s that were watched, while clients were served. When a peer was killed it was fed, and was full no longer. That happened in 4 of 11 runs with [DSK5](dsk5-a-deposed-sequencer-stayed-low-on-space.md)'s fix and 1 of 9 without, over various settings: too few to tell them apart.

**Likely cause.** This is from reading the code, and the sizes fit. `InFlight` still counts the stranded entries twice, so the reserve keeps a cushion for them. `checkHealth` gives that room back only once, against the spare room, which leaves out the reserve.

**What is left.** No fix was tried, since there was no time to test a change to the log's core. One would leave stranded entries out of `InFlight` too. Until then, give the node more room.
