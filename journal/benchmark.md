# The benchmark's generator and oracle

All figures here were taken on a shared machine. Under its heaviest use the same code ran 1.9 times slower, so both are given.

## Making events cheaply

The system aims at about 5 µs of CPU per event over all roles. A generator that costs a good part of that takes cores from the
system on one machine, and doubles the fleet on many. Yet each run needs new, compressed, realistic events with unique ids.

| Option | Cost per event | Body | Verdict |
| --- | --- | --- | --- |
| Write JSON, then compress with `klauspost/compress` at its fastest | 0.94 µs to compress alone (1.75 busy) | 44.9 B | Too slow before any JSON is written |
| Patch times and ids into a pool of ready bodies | not built | | Every other value would repeat, flattering column compression, dictionaries and distinct counts |
| Write zstd frames directly, one match per field | 0.71 µs for everything | 60.2 B | The first version |
| The same, with one match per run of fields seen before | 0.59 µs for everything (1.10 busy) | 53.7 B | **Kept** |

A compressor spends most of its time finding repeats, and a generator knows where they are. So `workload.Encoder` remembers where each
key and value last stood and names that place; `zframe` does the entropy coding, with Huffman literals and new FSE tables in each block.
The 402 bytes of text never exist. Tests decode the frames with the library, and the reference `zstd` tool read them too.
`BenchmarkEncode` repeats the first and last rows.

How this differs from a real producer, as the server sees it:

- Bodies are 20% larger than the library's, which costs network.
- They decode in 0.20 µs per event against 0.25 µs for the library's. That flatters the system by about 1% of its aim.
- Frames have no checksum. That is libzstd's default, but not the Go library's.
- Within a batch, nine layouts of keys alternate at random, which is harder on a parser than real producers' runs of one layout.
  No string needs an escape, no field changes type, and there is no free text.

The aim was well under 1 µs, and only the encoder alone on a quiet core meets it. With HTTP, queries and bookkeeping, the whole
generator took 1.4 to 1.5 µs per event at 1M events/s against a server that did nothing, on the busy machine, where encoding was 73%
of its profile. At 60,000 to 100,000 events/s against the real system it took 2.4 to 3.7 µs, with the
machine overloaded; the system took 11 to 19 µs in the same runs.

A wrong guess: that Go's scheduler would keep encoding out of the way of timing. A batch of 5,000 holds a thread for several
milliseconds, and there was no bound on how many ran. Now there is one encoder per core, and two spare threads for replies.

## Checking answers without keeping events

Keeping 400M events for an oracle would take more memory than the system has, and aggregating them during the run would disturb it.
So each value is a hash of the seed, the batch's number, the row and the field. A batch is recorded as a few words and its receipt, and
after the run the oracle computes only the columns that a query needs. It takes the batches at or below the answer's positions, and
applies the deletes and the expiry in between. Float sums are exact, in 128-bit fixed point, and must match to the bit.

That costs 47 to 120 ns per row for counts and sums, and up to 550 for percentiles (`BenchmarkExpect`, busy machine, with a delete and
small groups). It is far too slow for every answer, so:

- every answer is checked for freshness, for positions that go back, and for early retention, which needs no events;
- every tenant's final count and sum is checked, which no lost or doubled batch escapes unless retention has removed it;
- rows are checked for a sample, drawn apart for each class and kind of query and for the time around faults, since a uniform
  one would be nearly all quiet alerts. On one busy core that was 140 to 440 answers in 10 to 20 s. The summary says how many.

`oracle_test.go` plants lost, doubled, resurrected and lagging data, and a wrong value in each kind of aggregate, and sees each caught.
`events_test.go` ties what the oracle computes to the bytes that are sent.

Not covered: positions are compared only within one generator, which has one clock. A write whose outcome stays unknown leaves the
tenant's later answers undecided; they are counted, and the verdict is then not "held".

## Small batches, and a cluster that refuses them

`fleet` sends 57,000 batches a second. Earlier pages say 45,000, which was never counted, so the summary now prints the planned and the saved rate.
The generator cost about 200 µs for each, and against a cluster that refused it filled its cores and 8.7 GB.

**The profile** (5,600 batches a second, 190 µs each): net/http's write and read loops 36%, the calling goroutine's share of the call 29%, and encoding 14%. System calls were a fifth of it all.

- **Batches go through fasthttp,** which does all of a call in the caller's goroutine. It can't cancel a call, so a dead node's calls are ended by closing their connections. It also does not notice that a node has closed an
  idle connection, which would count as a dropped call in `restart`, so idle ones are closed when a node fails or comes back. Queries and the fault checker stay on net/http. Version 1.73 was taken because the latest would have raised the product's zstd library.
- **A tenant's 20 producers share a goroutine,** so `fleet` has 3,000 timers and stacks in place of 60,000. This was not measured by itself.
- **Open batches and retries are bounded over all tenants.** 256 for each of 3,000 tenants was no bound. A batch of unknown outcome that finds no room is kept as its seed and key, and sent again after the run.
- **The ledger packs a write into 64 bytes with no pointers,** from about 270 with a closure. By arithmetic, 15 minutes of `fleet` take 3.3 GB. The check of positions sorts one acknowledgement for each shard and query, and no longer all 51 million. A run of that length was not made.

Against a stub server that answers on a 250 ms tick, with 450 tenants and 8,500 batches a second, on two cores. Old and new ran alternately. The machine's load average was 300 to 500 on 32 cores, so trust the ratios more than the times.

| | Old | New |
| --- | --- | --- |
| All saved: µs a batch | 208, 170, 175 | 120, 113, 110 |
| Peak memory, MB | 1,388, 1,139, 996 | 551, 364, 361 |
| All refused for 12 s: µs a batch, with its retries | 611, 462, 578 | 159, 178, 179 |
| Peak memory, MB | 4,032, 2,812, 3,975 | 607, 837, 478 |
| Seconds until the 12 s run had ended | 50, 44, 47 | 21, 18, 17 |

**The goal of 90 µs is not shown.** At a load average near 110, and with 11,300 batches a second, three pairs gave 145 and 96, 219 and 123, and 148 and 125. The last of those new runs left 0.7% of its batches unsent.
In two of the three refused runs the new generator was starved of CPU, and left two fifths unsent. The old one sent them tens of seconds late. Both count as misses.
What is left is the two system calls (a quarter) and encoding (a fifth), and the rest of the profile is flat.

Two savings were left alone, since they would make the load easier. Sending on a tick of a few milliseconds would hand the cluster its batches in groups. Leaving out the Huffman table of a tiny batch would spare its decoder too.

**A wrong guess.** I first let 32,768 batches wait for a retry in every run. With `Retry-After: 1` that was three times the load of 600 tenants. Connections, idle ones too, then used up the limit of 20,000 open files, probes failed,
and 20,000 batches became unknown. Now retries are a second's batches, and idle connections are closed when files are short.

On a real cluster with TLS and two ingest nodes, three pairs gave acknowledgements the same p99: 340 to 405 ms new, and 340 to 395 old. One earlier new run had 7.5 s, at a load average over 400, and it did not recur.

## The `weeks` run

**Costs are measured on the idle cluster, and waits under load.** At its bar, a lone delete over two billion rows takes one CPU-second. The load beside it takes about one each second, unevenly.
The slope of the whole run's CPU can't show the bar for history either: 2 µs an event over 14 days is 0.003 cores at that size. So `project` multiplies the slope of a delete by the 2,016 that an event meets, and adds two erasures.
New dashboards and first-time queries are reported apart, and are not in that sum.

**The history is stored regrouped.** A compactor takes one job at a time for a dataset, at about 300 ns a row, which would be ten minutes. In a trial on c1638c7, with six hours of which four were regrouped, searches passed over 232 of 312 blocks by their buckets,
and the compactor regrouped nothing again. Filling cost 2.4 µs and 21 bytes a row, and 1 GB for each worker (one run, 24M rows).

**"Erase a day" is a delete of two fifths of it.** A delete of the whole day would leave no rows to rewrite, and a shorter `erase_within` would rewrite everything. A block that has lost a quarter of its rows is rewritten at once.
Two small runs gave 416 and 454 ns a row on compactors. That leaves out blob nodes, and what query nodes must then build again.

**"Served" is a property of the query.** If the system said which panels it had served, it could pass by serving fewer.

Not covered: panels are asked whole, so the bar on first buckets is held to the whole answer until the benchmark asks for instalments. The tool was tried on at most 23M rows.

## Choices where the target is silent

- **A fraction of a group** keeps tenants at about their sizes and thins the ranks evenly. Scaling all 75 down would have made batches
  smaller and queries per event more, which is another workload. Below about 200,000 events/s there are few tenants and no giant.
- **Failover** probes a node only after a call to it fails or takes 500 ms, and gives the probe a second. So a paused ingest or query
  node costs its callers 1.5 s whatever the system does.
- **Recovery** is judged over windows, because one second holds too few requests for a p99. The first runs blamed faults for limits
  that were being missed anyway, so the verdict now says when that is so.

### c1638c7 on `weeks`

One run of each history on a 32-core AMD EPYC, shortened to 5, 5 and 4 minutes: `weeks --times N --duration D --rest-within 45s --checked 8 --cores 0-7 --gen-cores 8-31 --fill-cores 0-31 --binary OLD`. No checked answer was wrong.

| | Bar | 1× | 4× | 16× |
| --- | --: | --: | --: | --: |
| Rows | | 126M | 504M | 2.02G |
| A served panel's first showing, p99 in s | 2 | 3.05 | 6.3 | refused |
| Its CPU-seconds | 0.3 | 1.56 | 7.21 | 30.6 |
| An unserved dashboard, ns a row | 40 | 187 | 187 | 192 |
| A lone delete, ns a row | 0.5 | 116 | 101 | 42.4 |
| The refresh after it, p99 in s | 2 | 2.38 | 2.6 | refused |
| Back after the kill, s | 10 | 39 | 88 | 118 |
| Projected to 14 days, µs an event | 2 | 235 | 204 | 86 |

The delete's cost at 16×, and so its projection, is probably too low: the wait of 45 s may have ended before the search did. Limits were missed before each kill too, so those times are not the kill's alone.
