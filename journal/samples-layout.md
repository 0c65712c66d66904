# Storing samples in the blocks of events

**Problem.** Shardlog took no metrics. A trial with one ordinary event for each sample was right, but took 5 bytes a sample, was 3 to 30 times slower than Prometheus, and was refused at 740,000 samples. The aim was half of Prometheus's CPU for each sample and each query, and 3 bytes a sample, with a million series that churn.

**Constraint.** Samples keep every promise of events, there is one block format, and other traffic gets no slower.

All figures are from `bench/metrics` on four cores of a shared AMD EPYC, which the senders used too. The cluster has three copies of everything, and Prometheus has one.

## The columns

A block in time order has one sample of each series, so its labels cost as much as its values. Sorting by labels, as [clustering](clustering.md) does, would fix the size of labels, but they would still be decoded for each row. And one column of numbers has one scale, so a single float among counters makes all of them 64 bits wide.

So version 6 of the block keeps the header, the names and the kinds, and gives the columns forms of their own. A label is a list of runs. Times and values are a chunk for each series, with its own scale. `Header.Decode` expands all three into ordinary columns, so SQL, deletes, tails, exports and backups needed no change to read them. PromQL reads the same bytes by series.

A chunk has the differences between integers, in frames of 32. I first let a frame leave out only differences of zero. One late scrape in twenty would then have widened most frames of times, so a chunk now names its usual difference, and a frame lists only the others. That was worked out and not measured by itself.

| Samples of a series in a block | Bytes a sample | Times | Values | Labels, for each series |
| --- | --: | --: | --: | --: |
| 1 | 10.6 | 2.1 | 4.5 | 4 |
| 16 | 3.8 | 1.1 | 2.3 | 6 |
| 91 | 1.14 | 0.35 | 0.67 | 10 |

The rows are of different metrics, since one run's blocks were sorted by their spans. A series' id is the sum of its labels' hashes, so a block hashes each distinct value once, and no id is stored.

## Which blocks

A million series need hundreds of millions of rows before they are long, and a merge can hold a few million. So each merge halves its range of keys until the outputs fit, and the next takes six blocks of one range. A key begins with a hash of the metric's name, and the log has each block's range, so a selector skips blocks without reading them. Series are not sorted by their labels, which would save a few bytes for each series and cost more than the rest of the merge.

Two things that I had not foreseen:

- **Autoscaling undid it.** A quick backfill grew the dataset to many partitions, and requests go to shards at random. After 30 minutes a block's series had 1.8 samples, and a sample took 10 bytes. With 20 samples counted as one event, the same run gave 2.1. Past two million samples a second the dataset [still gains partitions](#partitions).
- **Fresh blocks were most of a small query.** Each has all metrics, and is in no processor's cache. One pod's memory took 14 to 29 ms over the hundreds that had gathered. Merging them at 96, an index of names in each table and one partition together gave 2 ms. I did not measure the three apart. Merging earlier costs each sample one more rewrite.

## Partitions

A request without a key went to any partition, so each had a part of every series.

| Option | |
| --- | --- |
| Divide each request by series | A request would no longer be saved whole, nor have one receipt. It would also become as many blocks as there are partitions, and a third of a sample's cost goes by the block |
| Route by connection or address | Proxies and the Collector hide the sender, and one large sender would fill one partition |
| **Route by the MinHash of the request's series** | Chosen. It changes no format, and nothing rests on it but size |

A sender's queue goes round its series in a steady order, and cuts its requests in other places each time. Requests that overlap mostly share their least hash. In `TestASeriesKeepsToFewPartitions` a series is in 2.2 to 2.4 of 64 partitions, where chance gives 11. With eight partitions `bench/metrics` took 3.4 bytes a sample in place of 8.1, and ingest 0.98 µs in place of 0.85. Its requests drift less than a real sender's, so expect a smaller gain.

A retry would always meet the same shard, even one that is down. So after a failure a node routes the dataset's requests by chance for 30 s.

## Repeats

The greatest value counts. "The first" or "the last" would need an order between shards, which there is none of, and would have to be stored through merges. The greatest needs nothing, so any merge may drop any loser. Ids or keys were not needed, and would have cost marks.

Being of samples is a property of each block. A setting of the dataset would reach its shards one by one, and an event that raced it could have been dropped as a repeat.

SQL finds the repeats first and hides them as a delete's rows are. It does so in cells of keys and times that fit its memory: counting 80 million samples took 5.4 s. All shards must then be read on one node. A node that meets samples without the home shard refuses, and the coordinator reads everything.

A delete by value could take the winner and leave a loser, or not, as merges happened to fall. Taking the losers too would need erasure across shards. Refusing every such delete would refuse the usual one, of a bad reading. So it is refused only if a dry run finds such a pair.

## What a sample costs

| A million series, 20 minutes of history | Backfill, µs | Live, µs | Bytes |
| --- | --: | --: | --: |
| Shardlog | 2.9, 3.2, 3.0 | 4.0, 3.8, 5.2 | 3.0, 3.4, 3.2 |
| Prometheus 3.15.1, and once with 15 minutes | 19.0, 15.7 | 19.8, 18.6 | 3.7, 4.3 |
| Prometheus 2.42, Debian's | 23.1 | 26.4 | 3.8 |

With 150,000 series and an hour of history, a sample took 2.5 µs in the backfill against 12.7, and 1.7 bytes against 3.0. Live it took 13.5 µs against 16.7, since the idle cluster is then most of the cost.

Prometheus spent about half of its time collecting garbage, and memory is slow on this machine, so expect a smaller gap elsewhere. Of a live sample's 3.8 µs, 1.2 is the idle cluster. By role, ingest is 0.9, the compactor 0.95, and the blob service and the log 0.8 each, which go by the request and not by its samples. In the worst run the compactor took 2.3.

The floor for ingest is about 0.25 µs: Snappy, and comparing 200 bytes of labels. Knowing a repeated label by its bytes took ingest from about 1.0 to 0.8. The compactor waits for memory: its first three merges see each series about once, so each is a hash lookup and a scattered read. Both are fetched ahead, which I did not measure by itself.

[The steps of PromQL](promql-steps.md) has the queries.
