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

## Choices where the target is silent

- **A fraction of a group** keeps tenants at about their sizes and thins the ranks evenly. Scaling all 75 down would have made batches
  smaller and queries per event more, which is another workload. Below about 200,000 events/s there are few tenants and no giant.
- **Failover** probes a node only after a call to it fails or takes 500 ms, and gives the probe a second. So a paused ingest or query
  node costs its callers 1.5 s whatever the system does.
- **Recovery** is judged over windows, because one second holds too few requests for a p99. The first runs blamed faults for limits
  that were being missed anyway, so the verdict now says when that is so.
