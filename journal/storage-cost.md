# What blob nodes and compactors cost

**Problem.** In `steady`, ab18a17's blob nodes took 0.9 µs an event and its compactor 0.7. The goal was half. **It is missed:** together they take 0.54 to 0.66 of that in a small `steady`, and 0.60 to 0.68 in a small `varied`.

All figures are from three cores of a shared Intel virtual machine with a load of 50 to 280 on 32 cores. Runs of one build differ by a fifth, and a benchmark's by up to twice. Shares are of `perf` profiles with the kernel in them.

## Result

`bench/standard --history 100k --warmup 52s --duration 35s`, old and new in turn, in order. The new build also has other work, of which cheaper sockets and a few calls fewer bear on blob nodes. No answer was wrong.

| µs an event | ab18a17 | New |
| --- | --- | --- |
| `--rate 330k --query-scale 0.2`: blob | 0.49, 0.59, 0.48, 0.48 | 0.33, 0.34, 0.34, 0.32 |
| Compactor | 0.61, 0.75, 0.67, 0.67 | 0.38, 0.39, 0.42, 0.36 |
| Acknowledgement p99, ms | 370, 660, 285, 375 | 265, 630, 415, 305 |
| `--varied --rate 100k --query-scale 0.3`: blob | 1.15, 0.97, 1.06 | 0.77, 0.74, 0.69 |
| Compactor | 3.03, 2.76, 2.71 | 1.72, 1.80, 1.88 |
| Acknowledgement p99, ms | 680, 800, 425 | 260, 246, 285 |

The third new run of the first kind shared its cores with a benchmark for a while. An earlier, quieter run of ab18a17 gave 0.42 and 0.56.
One pair of `steady` at full size, on a quiet AMD EPYC, gave 0.83 against 1.28 for blob nodes, and 0.38 against 0.69 for the compactor. Why blob nodes cost so much more there is not known.

## The merge

**Roofline.** A standard event has 20 values. Unpacking, recoding, moving and packing one in vectors should take about 2.5 ns. A sort, the users' dictionary, filters and checksums add about 90. That estimate is 140 ns.

`BenchmarkCompact`, both builds at once, three times. Outputs are the same size unless a figure is given.

| ns an event | Old | New |
| --- | --- | --- |
| Inputs of 5,000 rows | 750, 831, 482 | 588, 391, 243 |
| Of 2,000 | 795, 952, 598 | 563, 622, 270 |
| Of 600 | 1,638, 1,293, 710 | 697, 745, 374 |
| A second merge | 729, 515, 478 | 485, 261, 223 |
| `varied`: 57.6 bytes become 56.5 | 3,714, 2,043, 2,335 | 2,148, 1,396, 1,488 |
| 700 bytes of words: 327 become 282 | 16,842, 16,179, 15,357 | 14,607, 10,623, 10,311 |

The changes landed together (b099a39a), so what each gains is read off profiles before and after, in ns an event.

| Change | Before | After |
| --- | --: | --: |
| Fields in the same rows are arranged once, and share their encoded presence | 150 | 45 |
| Codes lie end to end in 32 bits, and are picked, split and packed with AVX2 | 160 | 65 |
| One pass of buckets, fitted to where times are dense, for a radix sort | 38 | 14 |
| Dictionaries are looked up 64 strings at a time | 58 | 37 |

The same kernels took a fresh block's encoding from 127 to 86 ns, in one pair of runs in which the parser's time fell as much, so that proves little. Inputs are fetched in calls of 2 MB; that was not timed alone.

**Text.** Word filters were sized by the tokens that a small cache had missed, and now by an estimate of the distinct ones. A kept page of long strings holds 1,024 of them, if that makes it at most eight times larger: 100,000 of
TrainTicket's messages (IntelligentDDS/Nezha) fell from 57 bytes to 36. Fetching one of them decodes that much more. Larger pages for all prose saved 1 byte of 57 in `varied`, and were not kept.

zstd is now 40 to 55% of such a merge. In ns a byte, and size, with pages of 90 KiB:

| | `varied` | loghub's samples |
| --- | --- | --- |
| zstd's fastest level (kept) | 4.7, 25% | 2.3, 11% |
| Snappy's matches, converted to zstd | 5.0, 28% | 2.5, 14% |
| S2 | 2.2, 36% | 1.0, 18% |

S2 would take about a fifth off the compactor in `varied`, for 40 to 60% more text on three disks for weeks.

## Blob nodes

**Roofline.** They receive 200 bytes an event and send 70. A pass over bytes that are not in the core's cache took 0.12 to 0.16 ns each. Sockets, one checksum and a direct write come to about 0.13 µs.

| A thread's CPU for an append and its fsync, µs | 64 KiB | 1 MiB |
| --- | --: | --: |
| Through the page cache | 98 | 412 |
| Direct | 56 | 126 |
| Direct, from huge pages, into reserved room | 36 | 83 |
| Direct, from huge pages, over old bytes | 21 | 45 |

- **Direct writes from the request.** A put is laid out in its call as its record is in a segment, and a large call starts a page, so only pages with headers are copied. Writing a batch fell from 25% of 0.43 µs to 15% of 0.32.
  Direct writes had lost before. They then still copied, and sent both ends of each batch through the page cache.
- **Reads from the request.** The node that is asked first keeps it for 50 s. Reading fell from 9% to 2%. The price is memory that used to be the kernel's: a node had 380 MB at 330,000 events/s, against 160.
- **Segments were copied half alive** whenever a disk had under a fifth free, even if that was 45 GB: 350 MB in 85 s on each node, and 20 to 30% of its CPU once they were no longer cached. Now the dead bytes must matter beside what is free, and 6 MB are copied.
  I first blamed lulls between collections, and made the wait grow with what is left. That stays, but changed nothing here.

What is left: sockets 33%, the runtime's monitor and scheduler 20%, the disk 14%, checksums 9%. A delete adds up to 5%, for punching holes in fresh blocks that would have gone anyway.

## What lost

- Telling the runtime that a write will block (`entersyscallblock`, by linkname), on one node of three: 1,227 ms against 1,316 and 1,249. Asking for the free space once a second showed nothing. Neither was committed.
- `O_DSYNC` in place of fdatasync took 35 µs against 36, and would hide the writes from the checker's faults.
- Huge pages for the compactor's heap: 290, 259 and 310 ns, against 288, 291 and 288.
- Steering a block's third copy to its compactor (6f63c292, removed). Shards are hashed by host, so that is already the reader's host, which has a copy.

**Not built.** Fields in the same rows could share one presence in the format: by arithmetic, 3 to 6 bytes of a fresh event's 35, which crosses five sockets. A word filter that tells the page needs a second entry for each rare word, or else many more false hits.
