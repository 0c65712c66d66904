# The write path near its floor

**Problem.** At 5ef34b75 ingest, blob, log and compactor nodes took 0.63 of ab18a17's CPU in `steady`, where the goal is 0.6. They also took over 5 GB, and several protocols cost over 1.3 times NDJSON.

All figures are from a shared AMD EPYC virtual machine. The same build differs by a tenth from run to run there, so single changes are given as shares of a profile. Clusters had their data on ext4 in memory.

## Result: a third less memory, and no less CPU

5ef34b75 and 3445ca04 ran at once on the same four cores, three times: `bench/standard --rate 400k --query-scale 0.5`, 50 s after 55. No answer was wrong.
Two clusters overfill those cores, so both builds missed the limit on acknowledgements in all three runs.

| | 5ef34b75 | 3445ca04 |
| --- | --- | --- |
| Ingest, µs an event | 1.53, 1.42, 1.45 | 1.44, 1.38, 1.38 |
| Blob | 0.47, 0.40, 0.42 | **0.50, 0.43, 0.48** |
| Compactor | 0.39, 0.37, 0.37 | 0.39, 0.38, 0.39 |
| Log | 0.38, 0.34, 0.35 | 0.38, 0.34, 0.35 |
| All four | 2.77, 2.53, 2.59 | 2.71, 2.53, 2.60 |
| Largest blob node, MB | 718, 605, 700 | 345, 330, 320 |
| Compactor, MB | 1,480, 1,500, 1,670 | 937, 852, 921 |

**What ingest gained, blob nodes paid for their memory. So this work does not bring 0.63 to 0.6.**

Alone at 800,000 events/s, in one pair in turn, the largest blob node went from 956 to 565 MB and the compactor from 1,310 to 840. That is about 1.7 GB in all. That build, which still had our zstd decoder, held the limit on acknowledgements.

## Why so little is left

5ef34b75 at 800,000 events/s, sampled by core, with the kernel:

| Role | µs | Of which |
| --- | --: | --- |
| Ingest | 1.17 | parsing 33%, zstd 20%, requests about 18%, encoding 10%, BLAKE3 7%, sending blocks 4% |
| Compactor | 0.33 | merging 75%, in which no function has over 8% |
| Blob | 0.29 | waking and sleeping 20%, checksums 9%, reading files 6%, opening them 2%, rewriting segments 3% |
| Log | 0.21 | sockets 30%, applying records 15%, the scheduler 11%, the disk 8% |

An event has about 20 values, and the parser's kernels take 1 to 4 ns for each. No single step that is left would gain over 3% of the whole. Reads were not half of a blob node, as [an earlier page](between-hosts.md#where-the-rest-is) found: with five minutes of dense history `pread` was 6%.

## What changed

| Change | Gain |
| --- | --- |
| Blob nodes copy a fresh block out of its request. One of 64 KiB or more stays 8 s, for the query nodes, and its compactor reads it with `O_DIRECT`. A smaller one stays until it is merged | 40 to 50% of their memory, for 6 to 14% more CPU |
| They cache out of turn only the shards that are read so | Not measured: it needs many hosts |
| `base/pool` reuses the last builder or merge space, not one for each processor. A builder lends arrays by kind | Allocation from 4.4 to 2.8% of ingest |
| A compactor's heap goal follows its recent peak | With the pool, 36 to 45% of its memory |
| Log peers send both ways on one connection | Lone acknowledgements from 4.1 to 1.3% of a log node, which the totals don't show. Not run over a real network |
| Plain loads in place of `VPGATHERDD` | A quarter of that loop for small tables, and nothing for large ones |
| The linger probe forgives one stall a cycle | A stall of 300 ms just after a probe stopped lingering for the cycle. That fits the [unexplained bad runs](direct-decoders.md#a-second-pass) of small batches |

## What lost

- *Our own zstd decoder,* again (1561e754, removed by 2229b8dd). Its loop took 85 ns an event against the library's 129, and decompression went from 20.4 to 17.6% of ingest. It agreed with the library on 16,116 files.
  That does not pay for a second decoder, in assembly, on senders' bytes.
- *Keeping every block until its merge, on the Go heap.* Merges come in waves, so the runtime gave memory back and took it again. In one run on a machine short of memory, page faults were 9% of a blob node, and its peak did not fall.

These were not committed:

- *Interning without a branch on whether a string is new:* 47 ns against 50, and the difference went into its caller.
- *Windows of 128 lines:* the kernels gained 12 ns an event, and the code around them lost as much.
- *Huge pages for a merge:* 12% slower, in two pairs.
- *Full effort on fresh blocks* gives 29.7 bytes an event for 34.4. Eight of those are the random id. So the bytes between zones stay.

Keeping files open and an index by segment were not built, since each could gain only 1 to 2% of a blob node.

## The protocols

- **`_bulk`'s keys are BLAKE3.** A request keeps its SHA-256 key if any of its indexes knows that, which is asked only while one may have an earlier build's receipts. The keys of parts and refusals follow from it.
  Receipts of parts look the same in all builds, so a dataset that has one pays for both hashes until it is forgotten.
- **OTLP's kernel enters nested maps.** In one thread, nested logs went from 1.6 times NDJSON to about 1.3.
- **Loki's JSON** has a kernel. The last of equal names counts there, so values are staged at once and counted only at the object's end.
- **OTLP's JSON** is transcoded a word at a time.

`bench/protocols` on two cores, in three runs of each build in turn on new seeds, with 2.4 to 6 s a cell. A cell has ingest nodes' median µs an event, ab18a17 → now, and each run's ratio to NDJSON in gzip, **bold** if the median is over 1.3.
A span has four more fields, so batches of 5,000 are compared with `ndjson-spans`, which has them too. Against plain NDJSON their medians are 1.75, 1.27, 1.50 and 1.27.
The new build was de379798, 3445ca04 or ea2aac6b. The first had our zstd decoder, which flatters Arrow's narrow and nested cells. CPU is read in ticks, each about 5% of a cell.

| Way | Narrow, 10 | Narrow, 100 | Narrow, 5,000 | Wide, 5,000 | Nested, 5,000 | Text, 5,000 |
| --- | --- | --- | --- | --- | --- | --- |
| ndjson-gzip | 40.3 → 14.9 | 6.4 → 2.59 | 2.31 → 1.04 | 18.7 → 7.88 | 5.89 → 2.46 | 11.4 → 6.22 |
| ndjson-spans |  |  | 2.92 → 1.43 | 17.1 → 10.3 | 6.44 → 2.68 | 12.2 → 6.88 |
| otlp-logs | 68.7 → 16.7 (1.22, 1.00, 0.89) | 20.2 → 2.86 (1.10, 1.10, 1.14) | 14.8 → 1.32 (1.15, 1.27, 1.36) | 146 → 8.63 (1.17, 1.04, 1.15) | 49.4 → 2.9 (1.18, 1.50, 1.13) | 22.8 → 6.72 (1.08, 1.07, 1.29) |
| otlp-spans-grpc | 79.6 → 24.1 (**1.76, 1.55, 1.38**) | 22.2 → 4.09 (**1.58, 1.63, 1.64**) | 16.5 → 1.82 (**1.35, 1.27, 1.45**) | 145 → 10.6 (1.03, 1.04, 0.85) | 48.1 → 4 (**1.41, 1.38, 1.54**) | 27.3 → 7.88 (1.15, 1.18, 1.21) |
| otlp-json | 90 → 16.8 (1.23, 1.05, 0.98) | 40.5 → 3.41 (**1.32, 1.43, 1.27**) | 37.6 → 2.03 (**1.77, 1.81, 2.21**) | 370 → 23 (**2.53, 3.39, 2.65**) | 113 → 6.33 (**2.54, 2.37, 2.67**) | 41.9 → 7.86 (1.29, 1.12, 1.39) |
| loki | 65 → 17.7 (1.29, 1.02, 0.93) | 15.5 → 2.59 (1.00, 1.10, 0.95) | 8.85 → 1.21 (1.05, 1.27, 1.30) | 78.1 → 11.2 (**1.67, 1.42, 1.07**) | 21.4 → 2.67 (1.09, 1.16, 0.91) | 14.7 → 6.86 (1.11, 0.98, 1.26) |
| loki-json |  |  | 18.4 → 1.32 (1.15, 1.21, 1.48) | 162 → 12.4 (**1.49, 1.58, 1.53**) | 48.2 → 3.46 (**1.27, 1.42, 1.41**) | 26.6 → 7.22 (1.16, 1.10, 1.39) |
| bulk | 54.3 → 16.5 (1.20, 0.97, 1.00) | 10.9 → 3.12 (1.24, 1.18, 1.12) | 5.69 → 1.25 (**1.05, 1.33, 1.36**) | 26.1 → 11 (**1.49, 1.63, 1.27**) | 10.2 → 3.12 (1.27, 1.21, 1.18) | 15.8 → 7.17 (1.24, 1.00, 1.39) |
| arrow | 43.6 → 17 (1.24, 1.02, 0.91) | 6.25 → 2.95 (1.14, 1.10, 1.26) | 1.86 → 1.32 (1.15, 1.27, 1.30) | 18.3 → 8.33 (1.13, 0.96, 1.04) | 4.11 → 2.89 (1.18, 1.08, 1.04) | 7.21 → 5.5 (0.87, 0.88, 1.06) |

The causes of the misses:

- **OTLP's JSON** has about twice the bytes to inflate and hash, and is then transcoded and decoded. By the profile, nested events would be at about 1.35 even if transcoding were free.
- **Spans.** Go's HTTP/2 server costs about 100 µs a request more than its HTTP/1 server. Ids are spelt in hex, and interned one at a time.
- **Loki's JSON** is read row by row, and all its values are strings.
- **Narrow `_bulk`** also splits its items, and answers each.
- **Wide Loki and `_bulk`** are at about 1.1 in one thread with batches of 1,000. Why bodies of over 10 MB cost them more was not traced.

Small batches meet the goal of half, for every way in all three runs. These are ingest, log and blob nodes together:

| | NDJSON, ab18a17 | Now | Ratio | The worst other way and run |
| --- | --- | --- | --- | --: |
| Batches of 10 | 85, 103, 77 | 21, 25, 30 | 0.24, 0.24, 0.39 | 0.30 |
| Batches of 100 | 11.3, 11.1, 11.2 | 3.4, 3.6, 3.7 | 0.30, 0.32, 0.33 | 0.45 |

Loki's JSON was left out of those runs.

## Wrong guesses

- Sampling by process put Go's monitor thread at 15 to 20% of blob and log nodes, and I nearly built asynchronous disk calls for it. The sampler's own timer costs a virtual machine much at each switch. Sampled by core, on quieter ones, it is 7%.
- I took blob nodes' memory for waste. Most of it was blocks that were really waiting for their merge.

## Another look, which changed nothing

**The aim** was 1.0, 0.3 and 0.15 µs an event for ingest, blob and log nodes. **It is missed.** 76604a7c took 1.47, 0.46 and 0.36 at 400,000 events/s on three cores of a crowded machine, in one run, sampled by core with the kernel.

| Role | Of which |
| --- | --- |
| Ingest | Parsing 31%, zstd 21%, encoding 10%, BLAKE3 7%, HTTP and its sockets 13%, sending blocks 4%, the scheduler 2% |
| Blob | Puts 29%, of which two thirds is the kernel. Receiving 19%, sending 14%, reads 7%. The runtime's monitor 10%, and its scheduler 7% |
| Log | Sockets 28%, the scheduler 13%, the disk 11%, applying records 11%, the monitor 9% |

The whole ingest role, alone in a loop with no network (`BenchmarkIngest`), takes 0.81 µs in batches of 5,000, 0.89 in batches of 1,000 and 1.73 in batches of 130. So 1.0 would leave next to nothing for HTTP and for sending three copies. These were weighed, and not built:

| | It could gain, µs | Why not |
| --- | --: | --- |
| A hash that is not cryptographic, or one of the compressed body | 0.08 | The first lets a sender make two contents one. The second refuses a retry that was compressed again. |
| Full blocks' records wait for the tick | 0.07 | Senders that wait for each receipt would be held up. |
| Disk calls that never block a thread, so that the monitor sleeps | 0.05 | It is a second way to write files. |
| No frame checksum on objects, which have their own | 0.03 | It is a new frame format. |
| Decompress, hash and parse in pieces that stay in the cache | 0.02 | Only batches of thousands of events gain. |
