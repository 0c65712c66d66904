# The burst to 8,192 partitions

**Problem.** With a tenant at 50 times its load and its partitions doubled every 3 s, growth stopped near 4,000 shards on eight cores. 2.3M events cost 3.9M replayed records and 37,000 checkpoints.

**Roofline.** A batch is one record, a delete one in each shard, and a new shard about six with its readers' pins. For the run below that is about 150,000 records, each replayed by three readers: 450,000.
My wrong guess was that replay was the cost. It is 1 to 3% of a query node's CPU. What stopped the growth was queues in the ingest node, found in dumps of its goroutines and not in profiles.

| Waste | Change | By itself |
| --- | --- | --- |
| Every shard had a round of about ten records due all the time | Quiet shards queue for eight places, unless erasure has a deadline | Checkpoints 10,600 to 4,400, records 234,000 to 191,000, retention's CPU 13 to 7.5 s |
| Half of the batches waited for most of a change, each polling 40 times a second. After 1 s their node, and after 3 s a retention worker, did all of it again | A batch goes to its old shard until that is fenced, backs off, and helps only its own giver | Lost in the noise |
| 1,800 batches took turns at the route's lock, and 1,700 at the tenant's account, to bring the same fields to new shards | One answer serves all who wait. Known names far from the limits skip the lock | The account's queue left the dumps. The time was lost in the noise |
| With `--hurry`, 4,096 sets of views, each with a goroutine and a partial result for each query | Groups grow with the offset: 288 | Query nodes' CPU about 52 to 42 s |
| The audit's listings were a quarter of the blob nodes' CPU | It rests nine times as long as one took | Blob nodes' CPU 18 to 16 s |

Those are single runs, at low priority on a shared machine, so only their counts are firm. A fixed rate of rounds was not tried, since it would slow an idle cluster's trimming. A fixed number of places slows down only as the logs do.
The first version of that queue kept a stand-by from ever replacing a worker that fails at its rounds, and now has a test.

## Result

`bench/fleet burst --batches 1200 --duration 45s`, with the generator and 19 processes on **three** cores of a very busy machine, in turn. **It has not been run on eight.**

| | ab18a17 | After |
| --- | --- | --- |
| 8,192 partitions after | never, never, 44 s | 34, 29, 39 s |
| Batches served | 90, 100, 78% | all |
| Their p99 | 16, 12, 19 s | 6.9, 2.3, 7.4 s |
| Deletes served, of 10 | 9, 9, 7 | 9, 10, 10 |
| Freshness | 2.8, 4.7, 8.4 s | 2.9, 1.3, 1.2 s |
| Checkpoints | 11,200, 9,900, 9,600 | 4,100, 4,700, 4,700 |
| Replayed records | 617,000, 728,000, 704,000 | 600,000, 642,000, 622,000 |

"After" has the rest of that day's work too. Two further runs of it collapsed, as did one of ab18a17, when other work took their cores.

**What is left** is a fixed cost for each shard. A query makes a goroutine and a call to the log for each, and a delete asks each twice and then appends, which takes up to 15 s here. A delete that overlaps another then gets 429.

## On eight cores

`bench/fleet burst --cores 0-7` on a quiet AMD EPYC, alternately. Both builds served every request and held every limit, so this run does not show the collapse that began the work.

| | ab18a17 | eab303a |
| --- | --- | --- |
| 8,192 partitions after | 26.9, 26.3, 25.6 s | 25.2, 25.8, 25.5 s |
| Batches' p99 | 1.20, 0.84, 0.63 s | 0.31, 0.37, 0.38 s |
| Queries' p99 | 2.00, 1.33, 1.07 s | 0.67, 0.80, 0.67 s |
| Every event queryable within | 2.3, 1.6, 1.1 s | 0.9, 1.2, 0.7 s |
| Checkpoints | 22,000, 24,800, 30,000 | 9,100, 8,800, 8,700 |
| Replayed records | 1.43M, 1.60M, 1.75M | 1.30M, 1.29M, 1.41M |
