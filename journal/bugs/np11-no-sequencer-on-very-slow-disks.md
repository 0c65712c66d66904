# NP11: Logs stay without a sequencer while every fsync takes seconds

- Status: fixed
- Kind: hang
- Test: `TestLogsElectASequencerOnVerySlowDisks`, and those in internal/log/sim/pace_test.go
- Cost: While a majority's fsyncs take over 200 ms, a split or lost vote is retried after four of them (2 minutes at most), and not within 3 s. From 1 s, sequencers are not spread evenly again until the disks are quick. When all disks hang, appends wait for up to 30 s before they are turned away, and not 2 s. No format changes.

**How it showed.** Several clusters shared one disk, on which an fsync then took 0.4 to 3.4 s. After a fault, some logs had no sequencer for over two minutes, and the checks failed `recovers`. In the simulator, with 3 s for every write, most logs never elected one. It showed from 1.5 s, and with one slow disk if another node was dead.

**Cause.** The log's timers and health rules assumed that some majority has quick disks.

1. An election needs two fsyncs in a row, and was begun again after 3 s at most, by the candidate or by a voter.
2. A node whose batch took over 2 s called itself stalled. It then neither campaigned nor supported a campaign, even if no majority could do without it, and took no appends or entries.
3. A stalled or slow sequencer handed over to any voter that happened to be between two batches, and later got its logs back. An idle peer reported no delay, so it always seemed faster. Each round cost an election.
4. A transfer of leadership was given up after 0.5 s, before the last appends could commit, so a busy node could not be drained.

**Fix.** Each node tells its peers the pace of its disk, in the field that already carried its delay, and those rules go by the pace of a majority: see `core/pace.go` and [Slow disks](../../docs/internals/log.md#slow-disks). With a quick majority the pace is zero, and one slow node is avoided as before. The rules for votes and acknowledgements have not changed.

**Test.** The simulator kills a sequencer, restarts all nodes, drains a node, hangs one disk and counts needless elections, with fsyncs of 0.4 to 10 s, steady or erratic, on all nodes or some. `TestSeedsWithSwampedDisks` adds such disks to the random faults.
On real processes, with `strace` delaying the log nodes' fsyncs by 0.4 to 10 s, writes and queries came back after a sequencer was killed, and after all were restarted. Writes took 21 and 30 s to do so at 3 s for each fsync, and 60 and 110 s at 10 s.

**What is left.** Limits outside the log are as they were. An ingest node waits 15 s for a batch, so at 10 s for each fsync a write gets its receipt only on a retry with the same key.
