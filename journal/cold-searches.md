# Cold searches

**Problem.** The first search after the query nodes restart took up to 5.9 times ClickHouse's processor time. The goal is none over 2, and a geometric mean under 1. **It is still missed.**

**Where it went.** A `LIKE` over [TrainTicket's](clustering.md) 155 MB of messages took 113 ms, of which decoding was about 50 and testing the rows 20. It also made 130 requests and 9,500 page faults.
One service's 0.7 MB took 30 ms: 48 requests for a quarter of the column, since its rows lay in a page or two of each short stripe.

**Roofline.** Go's zstd decodes those messages in about 40 ms, and 3M generated ones in about 500. ClickHouse's whole `LIKE` takes 50 to 70, and 750 to 950.

## What each change gave

Unless it says otherwise, a figure is from one run on shared cores of an AMD EPYC.

| Change | Gain |
| --- | --- |
| Prose has stripes as long as any other rows | One service fetches 131 KB where it fetched 1,308, and takes 10 ms for 37. An event is 0.5 bytes smaller. A short range of time decodes up to eight times the prose, which was not timed. |
| One search for a pattern's literal over all of a chunk's text, and vectors for the characters that fold to ASCII | Warm, over 3M messages: `LIKE` 235 ms to 85, and `ILIKE` 265 to 130. Nothing for a regular expression whose literals are common. |
| zstd's blocks have 128 KiB. The library halves them if the fastest level is set before the window. | Decoding 260,000 generated messages: 63, 59 and 57 ms to 45, 41 and 41. Writing seemed 8% quicker, but `BenchmarkCompact` did not confirm that. |
| A page is decompressed where it will stay, by a reader from a pool, 512 KB at a time | Page faults fell from 9,500 to 4,200. It was not timed alone. |
| A column that is decoded in parts is one request | 130 requests became 4, and 720 became 18. Blob nodes gained little. |
| zstd's better level, after a page that shrank twelve times | 0.86 bytes and a tenth of the decoding, for a fifth more time in such a merge. Standard and `varied` events don't shrink that much. |

## Against ClickHouse

`bench/peers --logs-source`, cold CPU ms, with every answer checked. ClickHouse has its best figure of each run. The first row is from shared cores, and the others from four quiet ones.

| | Word | `LIKE` | `ILIKE` | Regular expression | Id | Service | Mean, worst |
| --- | --: | --: | --: | --: | --: | --: | --- |
| TrainTicket, before | 7.3 | 113 | 146 | 145 | 8.1 | 30 | 1.63, 4.1 |
| Now, three runs | 7 to 11 | 85 to 95 | 67 to 99 | 78 to 100 | 7 to 10 | 13 to 18 | **1.14, 2.2; 1.22, 1.9; 1.01, 1.6** |
| ClickHouse | 10 | 52 to 70 | 98 to 115 | 68 to 79 | 9 to 10 | 8 to 9 | |
| 3M long messages, one run | 12 | 889 | 932 | 1,394 | 15 | 69 | **1.23, 4.1** |
| ClickHouse | 23 | 747 | 898 | 1,079 | 14 | 17 | |

Warm, the means are 0.16 to 0.25, and the worst is 0.57. Runs with only some of the changes gave 1.20 and 3.4 on TrainTicket, and 1.20 and 4.6 on the long messages.

**Why one service still misses.** ClickHouse's table is merged into one part, so a service is one range. Here it is a request and partly used pages in each stripe, and all of each block that is too small to be clustered.
Any query in a new process also takes about 5 ms more than its repeats.

**Under load.** `--varied --rate 80k --dense 5m`, without and with these changes, side by side on two cores each, once. Both held every limit.

| | Without | With |
| --- | --: | --: |
| Events per CPU-second | 100,700 | 100,200 |
| Compactor and query nodes, µs an event | 1.22, 3.67 | **1.36,** 3.63 |
| Alerts' and panels' p99, ms | 72, 216 | 47, 142 |
| First-time p50 and p99, ms | 66, 4,900 | 50, **5,900** |

Three pairs of `BenchmarkCompact` showed no dearer merge: 193 to 285 ns became 168 to 249 for standard events, and 1,124 to 1,434 became 1,166 to 1,206 for `varied`.

## Bytes

| TrainTicket, bytes an event | Message | Time | Ids | Indexes | All |
| --- | --: | --: | --: | --: | --: |
| Before | 19.7 | 3.8 | 3.3 | 2.7 | 29.5 |
| Now | 18.4 | 3.8 | 3.3 | 2.7 | 28.2 |
| ClickHouse | 19.2 | 4.0 | 3.6 | 3.7 | 30.6, or 26.9 without indexes |

So this is smaller with indexes on both sides or on neither, and 5% larger than ClickHouse without any.
**Its earlier 24.2 and 27.8 did not reproduce.** The benchmark took the precision of its time column from the first event alone, and milliseconds save it 2.8 bytes in that column, which is the likely cause. It now looks at every event.
On the generated messages it is still ahead: 73.2, and 78.9 with indexes, against 79.4.

## What lost

- Pages of 2,048 and 8,192 messages save 0.8 and 1.6 bytes, but one service would decode that much more.
- zstd's best level saves 2.0 bytes, for nearly three times the merge. The better one for all prose saves 7 of the generated messages' 78, for twice.

**Not built:** one request for several ranges of a block, pages that end where a key's run does, and starting the DFA at the first literal.
