# Checking metrics

## Prometheus's suite

The first trial ran a local engine over the cluster's rows. That checks storage, but not the cluster's own engine, parameters or replies. `test/promql` loads by remote write, in two requests that overlap, and asks `/api/v1/query` and `query_range`.

Some cases need what the cluster lacks. A list of them would go stale, and leaving out whatever the cluster refuses would let it choose its own test. So each case first runs on two local engines: the suite's, and one with only float samples and the cluster's flags. It is left out just if they differ.

With Prometheus 0.315.1, **1,374 cases run and pass, and 869 are left out.** Those need native histograms, or, in 23 cases, start timestamps. The cluster refuses both by name. The 25 cases that need names to be dropped late were once left out too, and now ask for that with `enable_feature`.

## A real Prometheus

It scrapes counters that reset, series that go stale, and NaN and the infinities. It writes through lost replies, a cut link, and three rounds of killed nodes, one of which stops the logs. Then every raw sample, twelve range queries and four lists must be equal.

The test first failed on crowded cores, with samples missing. It had set `--storage.remote.flush-deadline` to 0, for a quick stop. But that deadline also holds when Prometheus falls behind and reshards: in eight runs of eight its log said "Failed to flush all samples", so it had dropped them unsent. The deadline is now long, and the faults and comparisons are the same.

CI uses Debian's 2.42, so the queries avoid `rate` and short windows, whose meaning changed in version 3. conda-forge had only 2.34. Remote write 2 was checked once with 3.15, built from its Go module with `-tags remove_all_sd`, through `SHARDLOG_PROMETHEUS`.

## Mixed versions

`TestUpgradesFromTheLastReleaseAndBack` sends a sample, a rule and a query through each host. With one host upgraded, a write gets 404 or 503, by the node that it reaches, and a rule 400. With all upgraded they get 503 and 409, and after `finalize` both are taken. Prometheus drops a request on 404, so senders should begin after the upgrade.

## The fault checker

The feature `samples` sends each scrape again at any time, by any of three protocols, and in two editions, so that the rule of the greatest value matters. A write's receipt and an answer's positions say exactly whether it must be in that answer. Writes without a reply, and deletes, are judged by the times of the calls.

| Planted bug | Caught |
| --- | --- |
| SQL counts repeats | Yes. This one runs in CI |
| SQL looks for repeats in each node's shards alone | Yes |
| The lesser of two values wins | Yes |
| A range query keeps steps of which it has new blocks | Yes |
| A range query keeps the steps of deleted samples | Yes |
| A query recalls another series' labels | Yes |
| An instant query stops at the first block that has a series | Yes |
| PromQL takes a missing shard to be empty | **No.** With three log nodes, a cut takes the home shard along with the others |

The last has a test of its own in `test/alerts`, with one copy of each log.

## What a user's queries found

`max_over_time(m[10y:1ms])` killed both query nodes, one after the other: the engine makes room for every step of a subquery before it counts any sample. `max_over_time(vector(1)[1d:1ms])` took 6.4 GB and ran for 20 s past a timeout of 2 s. Neither the suite nor the checker asks such things. Queries are now charged from their text before they run. A second round found that a long literal in `label_replace` took 4 GB over 20,000 series, and that a long pattern outran its timeout by a minute. Both are bounded now.
