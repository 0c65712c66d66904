# Placing shards by host and by load

**Problem.** At 20M events/s a few of 64 machines were full while the median had a third to spare, and `bench/fleet balance` put the busiest at 1.7 times the mean.
And each role hashed its own names, so a block was written on one machine, compacted on a second and queried on a third. [docs/placement.md](../docs/internals/placement.md) says what was built.

## Options

| | |
| --- | --- |
| Smaller partitions | 25,000 events/s leaves 1.35 at 64 nodes, with four times the shards for a large tenant's queries to merge. |
| Hashing with bounded loads, worked out by every node from recorded loads | No table of moves. But one changed load can move other shards, and there is nowhere to say "warm up first". Not built. |
| A dataset's neighbouring shards on one node | The same as a higher `--partition-rate`, without its larger blocks. Not built. |
| **Hash hosts, and keep overrides in the control log** | Chosen (5c99d68). At 64 nodes, moving 9% of the events takes 1.68 to 1.04. In `place`'s test, a tenth more or fewer of 60 nodes moves 10 and 11% of the shards. |

**Warming the heir.** The standby's messages would have done, but they go only for large queries, and a busy standby ignores them. Mirroring each scan needs nothing of the caches' insides, and makes the
heir learn exactly what serving would teach it. It doubles the moving shards' query cost for 75 s, on the idler node. Its gain was not measured by itself.

**Large batches** are not passed to the shard's host, since that would send their 53 bytes an event again. Their writer picks a blob group with homes on both hosts instead. With 4,096 groups there are about
six for each pair of 64 hosts. With hundreds of hosts there is often none, and then the reader's host is preferred.

**Wrong guess: that load means events.** I had written the part that goes by loads when the first run showed machines between 31 and 99% busy. Ingest nodes, with like work, used 0.09 to 0.29 of a core, and up to 37% of
a machine's time was stolen by its hypervisor. So hosts now record how busy they are, and that corrects the loads (274c537). The model's constants (500 events for a record, and 0.4 of the mean load that no move
shifts) are estimates, and were not tuned. Going by loads alone was never run on real machines.

## On real machines

16 machines of 2 cores, 1M events/s, `partition_rate` 25,000, 210 s of warm-up and 90 s measured, one seed. One run each, one after another on the same machines, **which were too few: every run missed
the limits on queries.** "Off" has hashing by name, no moves and fixed hedging. The later pair has faster queries from other work. Nothing was wrong in any.

| | Earlier code, off | On, but fixed hedging | Later code, off | On |
| --- | --: | --: | --: | --: |
| Bytes an event sent by the servers | 513 | 448 | 402 | 315 |
| Query nodes' blob reads that were hedged | 36% | 29% | 29% | 4% |
| Cores busy, by the kernel, of 32 | 24.7 | 25.9 | 25.4 | 22.5 |
| Machines' CPU: least, median, most | 39, 82, 100% | 63, 80, 99% | 52, 82, 97% | 52, 69, 100% |
| Busiest query node's CPU over the mean | 2.5 | 1.6 | 1.5 | 1.5 |
| Busiest compactor's | 2.2 | 1.5 | 3.1 | 1.6 |
| Alerts p50, p90, p99 | 142 ms, 1.0 s, refused | 146 ms, 1.3 s, refused | 120 ms, 1.2 s, 4.6 s | 42 ms, 172 ms, 1.3 s |
| Answered | 97.3% | 97.8% | 99.5% | 99.6% |

- **Placement alone gained no speed** in the first pair. A read that had waited 20 ms for a busy processor was sent to another machine too, so a local copy spared little. The delay now grows with each hedge
  that loses (1ecd180). The second pair has both changes, and can't tell them apart.
- **The busiest machine stayed full.** It was the same slow one in three of the runs, with a log node and a sixteenth of all requests, which no move takes from it. The next busiest was at 83%. Since then a
  swamped host gives shards up without a handover (5a26c50), which was not run on real machines.
- **I expected about 180 bytes an event.** Of the 315, compaction's two remote copies are 125, ingest's 66, forwarded batches 32 and repair 13. Compaction rewrote each row twice, because
  ten seconds of such small partitions is under the size that is kept. Query nodes still read 61 from other hosts (123 before), presumably as standbys and in races. A copy on the standby's host was not tried.
- **Bytes are not the tunnel's whole cost.** It used 3.4 µs an event at 402 bytes, and 2.9 at 315.

## What moving whole shards can even out

Worked out, not measured, by `bench/fleet balance`: the busiest node's events over the mean at 40M events/s, hashed / evened.

| `--partition-rate` | 16 nodes | 32 | 64 | 128 | 256 | 1,500 |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000 | 1.2 / 1.04 | 1.4 / 1.04 | 1.8 / 1.04 | 2.2 / 1.04 | 3.2 / 1.04 | 10 / 5.7 |
| 100,000, the default | 1.2 / 1.04 | 1.4 / 1.04 | 1.7 / 1.04 | 1.9 / 1.04 | 2.6 / 1.04 | 7.5 / 3.8 |
| 25,000 | 1.1 / 1.04 | 1.2 / 1.04 | 1.4 / 1.04 | 1.6 / 1.04 | 1.9 / 1.04 | 4.3 / 2.0 |
