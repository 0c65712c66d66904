# Feeding from Kafka

**Problem.** Every consumer that was tried counted twice after a crash. [Sources](sources.md) give the cure: this page is about the consumer. The options were weighed by their failures, and only the chosen ones were built.

**Two clients.** franz-go's group consumer fetches from the offsets that it is given when a partition is assigned. But ours can move at any time: a paused feeder wakes, or the cluster is restored.
Offsets have holes, so one stale record after a move would be saved as if all before it were. So the group's client fetches nothing, and a direct one has partitions added and removed by the goroutine that polls it.
A client for each partition would be simpler still, at two connections a partition.

**The group has a random name, which the dataset keeps.** `shardlog-DATASET-TOPIC` was the first idea. Staging and production would then share one group, and each save half of the topic with no error.
The balancer has that id in its name too, so a `--group` that others use is refused by Kafka.

**A partition with no source is not new.** A source needs an offset above 0, so an empty partition has none. If its first messages came and were dropped while no feeder ran, starting at the oldest would hide that.
So one more source says that the topic has been begun, and from then on every partition starts at 0.

**One batch in flight,** with all partitions sending on the same beat. Sources cost more with one in flight only for small batches, and a feeder's grow while it waits.
So the cluster spends [no more than on NDJSON](runs/figures-before-the-bug-round.md#each-way-in): the batches of one beat share a block, where producers that are spread over the second can't.
Of the feeder's own CPU, a quarter is the check of each event and a fifth compression.
A batch that the cluster refuses is halved until one message is left, which would be far harder with others behind it.

**The leader epoch is saved with the offset,** so Kafka itself can say after a restart that it has lost a saved message. Comparing offsets misses that as soon as the log has grown again.

**What was tried.** Neither Apache Kafka nor Redpanda could be installed where this was built, so the tests use `kfake`, whose answer for a truncated log is scripted.
The test of faults was also run three times with `perRound` at 500, about 60,000 messages a second, and was exact.

## Against librdkafka's mock broker

Debian and conda-forge have clients, but no broker. `shardlog kafka` can't feed from the mock, and each cause was traced to the mock:

| librdkafka | Request | What it does |
| --- | --- | --- |
| 2.0.2, 2.14.1 | `ApiVersions` 3 and up | Refuses with `00 23 01 00 12 …`. A refusal must have version 0's layout, whose count takes four bytes, not one. franz-go 1.22.6 has the same code for reading it |
| 2.0.2 | `ListOffsets` 4 and 5 | Writes the leader epoch in eight bytes, not four |
| 2.14.1 | `JoinGroup` 6 | Offers it, but misreads its count of protocols, and hangs up |
| 2.0.2, 2.14.1 | `SyncGroup` | Gives `INVALID_REQUEST` to a member that comes after the leader, which starts another round |

Asking for `ApiVersions` 2 gets past only the first, so it was not kept. A build with that one change was run against three mock brokers, set to offer older versions of the next two requests (and on 2.14.1 of the group's others).
Two feeders took 120,000 to 220,000 of kcat's messages on 12 partitions, in five compressions. For 50 s feeders were killed and paused, brokers went down, and leaders moved.

That found two faults of ours: [NM7](bugs/nm7-feeder-stuck-without-epoch-checks.md), and that any failure to list offsets was reported as an election.
After those fixes, 37 of 38 runs ended exact, and none doubled a message. **In one, on 2.0.2, about half the partitions were still not read 60 s later,** and its log was lost.
Four stalls of the same shape, of up to 55 s, were each the last row's refusal, some of them several times running. So that is likely, but not shown.
