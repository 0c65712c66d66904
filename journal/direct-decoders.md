# Every protocol straight into columns

## The problem

OTLP cost 6 to 14 times what NDJSON did in large batches, and Loki 3 to 8. Profiles showed a request being unmarshalled, written as JSON, hashed a second time and parsed again.
Small ones crossed between ingest nodes as plain JSON, and each Loki request asked the log for an older form of its key. The aim was 1.3 times NDJSON.

## The design

- **A shipper's request goes to ingest as it was sent.** The node that takes it only decompresses it, for its key. The key is a hash of the bytes, so the receipt keeps a constant (`intake.All`) in place of a second hash.
- **A decoder writes to `event.Records`,** which makes columns, or else lines of JSON. Unusual values, such as a doubtful time or a field named `timestamp`, are given to the JSON parser, so its rules are written once.
- **Columns can't be taken back,** and a gatherer has no way to say "all but this one". So a record to leave out fails the batch, and the first node makes lines with the same decoder and sifts them as before.
  That breaks up a shared block, so for a minute afterwards the node reads that dataset's requests first.
- **OTLP's JSON is rewritten as protobuf** in one pass, so that the mapping to fields exists once.
- **Loki's earlier key** came with receipts that have no tail. A node asks each partition once whether it has any, and looks the key up only while one does.
- **Arrow's** top-level columns are read whole, unless they can bear on another field or on the time.

## Figures

`bench/protocols`, with the cluster on two cores of a Xeon whose other 30 were overloaded (load 60 to 110). Trust ratios within a run more than anything else.
The new builds also had other work of that day, such as BLAKE3, which made NDJSON itself cheaper. Spans have four more fields than the other ways' events.

Narrow events in batches of 5,000, in µs each: three runs of each build in turn, on new seeds. "All" is ingest, log and blob nodes. The last column is one pair of runs, with batches of 100 through four ingest nodes.

| Way | Ingest, ab18a17 | Ingest, now | All, ab18a17 | All, now | All, to NDJSON in gzip | All, forwarded |
| --- | --- | --- | --- | --- | --- | --- |
| ndjson-gzip | 2.2, 2.3, 2.7 | 1.5, 1.4, 1.3 | 2.5, 2.8, 3.0 | 1.7, 1.9, 1.8 | 1.00, 1.00, 1.00 | 11.5 → 9.4 |
| ndjson-zstd | 1.6, 1.7, 2.0 | 1.5, 1.4, 1.3 | 2.0, 2.0, 2.4 | 1.7, 1.8, 1.7 | 1.02, 0.93, 0.98 | 10.4 → 11.1 |
| ndjson-plain | 1.4, 1.4, 1.5 | 1.1, 1.1, 1.1 | 1.7, 2.0, 1.8 | 1.3, 1.6, 1.4 | 0.77, 0.83, 0.79 | 10.3 → 8.0 |
| otlp-logs | 14.9, 15.1, 17.8 | 2.2, 2.3, 2.0 | 15.3, 15.7, 18.1 | 2.5, 2.7, 2.7 | 1.45, 1.41, 1.55 | 27.4 → 12.1 |
| otlp-spans-grpc | 17.6, 16.9, 20.2 | 2.9, 2.9, 2.6 | 18.0, 17.3, 20.4 | 3.2, 3.3, 3.2 | 1.86, 1.69, 1.83 | 28.8 → 14.5 |
| otlp-json | 36.3, 39.5, 49.6 | 4.3, 4.4, 4.2 | 36.2, 40.0, 50.3 | 4.3, 4.7, 4.6 | 2.50, 2.41, 2.60 | 49.8 → 14.7 |
| loki | 8.4, 8.7, 10.3 | 1.9, 2.1, 1.9 | 8.8, 9.3, 10.9 | 2.2, 2.6, 2.4 | 1.31, 1.33, 1.38 | 24.1 → 11.8 |
| loki-json | 21.3, 21.9, 25.1 | 2.3, 2.5, 2.2 | 21.5, 22.4, 25.4 | 2.4, 2.8, 2.6 | 1.39, 1.47, 1.45 | 30.9 → 12.6 |
| bulk | 5.9, 6.0, 6.6 | 1.8, 1.8, 1.7 | 6.7, 6.5, 6.8 | 1.9, 2.2, 2.3 | 1.13, 1.15, 1.28 | 15.9 → 12.4 |
| arrow | 1.8, 2.0, 2.1 | 1.4, 1.5, 1.3 | 2.1, 2.7, 2.4 | 1.8, 2.0, 1.9 | 1.04, 1.02, 1.06 | 11.5 → 11.4 |

Ingest nodes alone, in batches of 10/100/5,000: one run of ab18a17 → one of 1e838df, with 1.5 s a cell. The machine was busier during the first.

| Way | Narrow | Wide | Nested | Text |
| --- | --- | --- | --- | --- |
| ndjson-gzip | 32/7.2/2.6 → 29/3.9/1.5 | 65/29/21 → 46/16/11 | 40/11/6.8 → 29/6.4/3.3 | 47/19/13 → 29/10/7.1 |
| ndjson-zstd | 31/6.0/1.9 → 29/4.0/1.3 | 55/21/12 → 45/15/8.6 | 33/9.0/4.5 → 30/6.4/3.5 | 41/13/10 → 31/9.6/6.8 |
| ndjson-plain | 29/5.5/1.7 → 29/3.9/0.8 | 49/18/10 → 42/13/8.6 | 40/8.0/3.7 → 33/5.2/2.5 | 41/12/6.0 → 26/8.1/6.1 |
| otlp-logs | 56/23/18 → 30/5.0/2.0 | 192/146/125 → 54/22/16 | 100/60/51 → 34/9.4/6.0 | 75/36/28 → 34/11/9.4 |
| otlp-spans-grpc | 72/25/21 → 46/6.9/2.5 | 204/156/142 → 66/24/18 | 111/64/61 → 46/11/5.8 | 85/40/31 → 47/14/8.4 |
| otlp-json | 79/48/47 → 37/6.9/4.2 | 411/364/315 → 67/35/28 | 175/132/151 → 45/16/13 | 100/59/51 → 38/13/9.8 |
| loki | 49/16/10 → 31/5.0/2.0 | 143/86/76 → 50/21/16 | 80/32/26 → 34/8.4/4.5 | 67/27/18 → 29/11/7.8 |
| loki-json | 59/29/26 → 30/5.2/2.3 | 233/198/172 → 55/24/20 | 120/75/62 → 37/9.9/6.5 | 80/42/34 → 37/12/8.1 |
| bulk | 45/11/6.4 → 31/4.9/1.8 | 87/36/25 → 48/18/17 | 56/16/12 → 37/7.6/5.0 | 59/26/19 → 31/12/10 |
| arrow | 35/6.5/2.1 → 31/4.6/1.4 | 67/25/17 → 54/17/9.9 | 48/9.0/4.3 → 36/7.2/3.1 | 45/13/8.0 → 31/9.3/6.8 |

**The aim is met for batches of 10, mostly for 100, and by Arrow. In large batches OTLP and Loki miss it,** and OTLP's JSON by far: 4 times NDJSON on nested events.

Two changes were timed alone:

| | Before | After |
| --- | --- | --- |
| Inflating 10, 100 and 5,000 events, in MB/s (`BenchmarkGunzip`, one run) | 236, 499, 483 | 325, 557, 619 in Go, and 566, 1,176, 1,478 with the loop in assembly |
| Arrow, wide, in µs an event (`BenchmarkIngest`, one run) | 13.0 by row | 8.3 by column |

Comparing a guessed name by three words seemed to gain 5 to 10% on wide events, which was within the noise of five pairs.

## The roofline

Of wide OTLP logs, inflating is 19%, the key's SHA-256 15%, walking the protobuf and finding names about 20%, filling columns 30%, and encoding most of the rest. NDJSON has a cheaper hash, and its walk is in assembly.
OTLP's JSON has twice the bytes of NDJSON: inflating and hashing nested events takes 3.3 µs, which is all that NDJSON takes. So no decoder alone brings that within 1.3.

## A second pass

- **Pairs of names and values are walked in assembly,** for OTLP and Loki, and their numbers and long texts are staged as NDJSON's are.
- **OTLP's and Loki's keys are BLAKE3.** The key picks the shard, so while a dataset has an earlier build's receipts, the SHA-256 key is looked up too. A mark in the receipt's tail tells those apart.

Ingest nodes' µs an event, ab18a17 → 6f9cfd82, with the ratio to NDJSON in gzip. Medians of three alternating runs on new seeds, on two cores of a busy AMD EPYC, with 1.1 to 2.1 s a cell.
The last run was cut short, so **the new build has only two for narrow batches of 100 and 5,000.** One cell's runs can differ by over half.

| Way | Narrow, 10 | Narrow, 100 | Narrow, 5,000 | Wide, 5,000 | Nested, 5,000 | Text, 5,000 |
| --- | --- | --- | --- | --- | --- | --- |
| ndjson-gzip | 56 → 31 | 8.6 → 2.9 | 2.5 → 1.0 | 15 → 8.6 | 5.6 → 3.5 | 11 → 5.9 |
| ndjson-zstd | 63 → 24 | 7.2 → 3.4 | 1.8 → 1.2 (1.20) | 11 → 9.2 (1.27) | 4.3 → 3.5 (1.09) | 6.8 → 6.8 (1.11) |
| ndjson-plain | 54 → 21 | 7.3 → 2.7 | 1.2 → 0.9 (0.88) | 9.1 → 7.9 (0.92) | 3.4 → 2.5 (0.84) | 5.8 → 6.0 (1.00) |
| otlp-logs | 79 → 29 | 21 → 3.9 | 13 → 1.4 (1.38) | 112 → 9.9 (1.27) | 49 → 5.5 (1.56) | 23 → 6.8 (1.11) |
| otlp-spans-grpc | 91 → 50 | 23 → 5.3 | 16 → 1.8 (1.79) | 117 → 12 (1.38) | 50 → 5.5 (1.66) | 25 → 7.1 (1.11) |
| otlp-json | 106 → 28 | 42 → 4.5 | 36 → 2.6 (2.59) | 286 → 23 (2.33) | 116 → 9.8 (3.13) | 41 → 8.4 (1.34) |
| loki | 77 → 22 | 17 → 3.4 | 8.8 → 1.5 (1.46) | 73 → 9.2 (1.07) | 23 → 3.4 (1.09) | 15 → 6.6 (1.05) |
| loki-json | 78 → 29 | 25 → 4.0 | 19 → 1.9 (1.85) | 139 → 13 (1.53) | 55 → 5.5 (1.66) | 27 → 7.2 (1.22) |
| bulk | 68 → 24 | 12 → 3.6 | 5.0 → 1.5 (1.51) | 22 → 13 (1.54) | 9.7 → 4.5 (1.38) | 16 → 8.8 (1.36) |
| arrow | 59 → 26 | 7.4 → 3.7 | 1.7 → 1.3 (1.29) | 15 → 9.2 (1.00) | 4.3 → 4.2 (1.28) | 6.4 → 5.4 (0.89) |

**In large batches 1.3 is met by Arrow, by Loki but for narrow events, and by OTLP's logs if wide or text. Spans, both JSON forms and `_bulk` miss it** on all but text, where they are about at it.

Small batches of NDJSON alone, in 4 s cells, cost ingest, log and blob nodes together:

| Three alternating runs | ab18a17 | 6f9cfd82 | Ratio |
| --- | --- | --- | --- |
| Batches of 10 | 116, 114, 113 | 16, 22, 21 | 0.14, 0.19, 0.19 |
| Batches of 100 | 12.0, 11.4, 13.4 | 10.2, 2.9, 3.5 | **0.85**, 0.26, 0.26 |

Much of that is lingering, which ab18a17 seems not to start in such short spells. The run that missed half cost what batches do when they don't linger, and its cause was not found.

## What lost, or was left

- **BLAKE3 for `_bulk`'s keys** was not built. It would save a fifth, but a request has keys for its parts and refusals in several datasets, and all its tries must agree on them.
- **Decoding where a request arrives, and forwarding columns,** was not built. Small blocks would have to be merged, which costs what parsing does. The price of forwarding as sent is a second inflation.
- **A zstd decoder of our own** [was built later, and lost](between-hosts.md#what-lost).
- **Keeping the former decoders for odd requests,** as the prototype did. Two decoders in the product would drift.

## Wrong guesses

- The prototype's 0.68 µs suggested that OTLP would cost no more than NDJSON. It left out inflating and the key, and tripling gzip's speed made the yardstick shorter too.
- The former OTLP decoder was taken for the truth. Fuzzing found it to differ only where it was wrong: it blanked anything between two records, counted bad records under an unknown name, mended nothing in a request without records, and read `1e` and `1"` as numbers.
  The copy in the tests is corrected or passed over in those places, each with a comment. The former Loki decoder dropped one of two `values` in silence, which is now 400.
- After a fault in a plain Arrow column, reading the whole row again blamed other columns for being given twice. Only the faulty one is read again.
- A retry of a request that an earlier build had saved whole was told that a record was rejected, if `value_bytes` had been lowered meanwhile. Its lines are now compared with that receipt's hash, so OTLP's must stay the same byte for byte.
