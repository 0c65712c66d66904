# NP11: Logs stay without a sequencer while every fsync takes seconds

- Status: open
- Kind: hang
- Test: `TestLogsElectASequencerOnVerySlowDisks` in internal/log/sim, expected to fail
- Cost: none
- Known issue: While fsyncs on a majority of a log's nodes take about 2 s or more, a log that has lost its sequencer gets no new one, and its shards refuse writes and queries. Give log nodes disks that nothing else can swamp.

**How it showed.** Several clusters shared one disk, on which an fsync then took 0.4 to 3.4 s. After a fault, some logs had no sequencer for over two minutes, and the checks failed `recovers`. In the simulator, with 3 s for every write, most logs never elect one.

**Cause.** By reading, there are two. A node whose batch takes over 2 s calls itself stalled, and then neither campaigns nor supports a campaign, which is right only if some majority is not stalled. And an election, which needs two fsyncs in a row, is begun again after 2 to 3 s at most.

**What was tried.** No fix yet, since it was found too late to put a change of the log's core through the simulator. Let the wait for an election grow with the disk's measured delay, and let stalled nodes vote when no majority is free of stalls. Neither timer bears on safety.
