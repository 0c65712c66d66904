# Clustering kept blocks

**Problem.** Kept blocks were in time order. A standard event took 28 bytes against an entropy of about 17, of which 8.6 went on sparse fields whose presence follows from the service. One service's messages took 54 times ClickHouse's processor time.

**Constraint.** Views read recent blocks by panes of time, and the compactor must get no dearer.

Sizes are exact. Times are from a shared AMD EPYC. "Standard" is 210,000 events of the median tenant, and TrainTicket is 272,000 log lines of IntelligentDDS/Nezha, with messages of 569 bytes.

## When to sort

In the merge that makes the block, whatever its age. A second pass after an hour would have spared views, but costs another merge, and a short benchmark would not have shown that. It was not built, since stripes made it needless.

| All of a tenant's repeating queries over one decoded block of 5,000 events/s, CPU ns a row, best of nine | Whole | By 30 s | By 15 s | By 5 s |
| --- | --: | --: | --: | --: |
| Time order | 232 | 246 | 248 | 235 |
| Three keys, in stripes at round times (kept) | 189 | 213 | 220 | **562** |

I first cut stripes by rows, 262,144 at most, and expected panes to be wider than blocks. They are about as wide, so most blocks were cut by one, and were decoded and tested for time twice.
In `steady` at 400,000 events/s the cold start then lasted 30 s longer, and query nodes took 3.0 µs an event against 1.9, in one run each. Now a stripe ends where a pane does, and the header has its least and greatest time, so a pane's scan tests no time at all.
That costs 0.16 bytes. A range that is narrower than a stripe, as in the last column, still reads all of it.

## Which keys

A sample of 32,768 rows is written in each order, greedily, for up to three keys. It takes 80 ms for standard events and 200 to 700 for logs, once an hour. An estimate by entropy would be quicker, but can't see what zstd makes of like messages.
Size alone finds `service`, since the field that explains the others is the one that people filter on. Query nodes also count the fields that plans compare with strings, and a compactor asks them, so that such a field leads even if it saves nothing.
Neither is stored: a wrong or lost choice costs only speed.

| Bytes an event | Standard | TrainTicket |
| --- | --: | --: |
| Time order | 28.3 | 39.1 |
| By `service` | 23.0 | 31.0 |
| Then `kind` | 22.0 | |
| Then `host` (chosen) | 21.3 | |
| Strings end with a mark, where they had lengths | 21.3 | 29.9 |
| Wrapping differences, for the codes of a trace's events | 21.3 | 29.3 |

Time grows from 0.13 bytes to 1.3, as it takes over the keys' entropy. Those figures are with stripes by rows. zstd's default level saved nothing on TrainTicket and 8% of generated messages, for up to a third more time. Pages of 2,048 messages saved 3%. Neither was kept.

## Finding the rows

The header lists the runs of each column that has few, so one service's rows cost no read to find. Reading the key's column instead would add a request for each block.

A row that is skipped must not have raised a warning. So rows are left out only if the engine would rule out a whole block that lacked the strings, and `status >= 500 AND service = 'x'` reads all of a block in which some status is text.

## The word index

A Bloom filter could tell the page only with a second entry for each word, so twice the bytes. The index is a sorted list of hashes with a zone each, in Elias-Fano coding: 8 bits a word and up to 7 for the zone, against 10.6.
It is no larger on standard events, and 0.9 bytes larger on `varied`. A false hit, one in 64, costs a zone and no longer a block.

## Prose is scanned a megabyte at a time

A cold `LIKE` spent over twice as long on page faults as in zstd, since each worker decoded a block's 50 MB of text into new memory. It now decodes and scans pages into the same megabyte. That took a third off, in one run on a busy machine.

The marks at the ends of strings first added 30% to decoding, in a profile of `varied`. They are now taken out in one pass of vectors, which was not timed alone.

## Results

`bench/standard --rate 150k --dense 5m --history 2M`, old and new side by side on two cores each, one run. No answer was wrong.

| | Before | After |
| --- | --: | --: |
| Bytes an event | 27.3 | 21.7 |
| Compactor, blob and query nodes, µs an event | 0.40, 0.71, 1.67 | 0.40, 0.68, 1.59 |
| Alerts' and panels' p99, ms | 32, 182 | 26, 176 |

Sorting adds about 20 ns to a merge, and writing less takes as much off.

`--varied --rate 80k`, likewise, before those vectors: 56.3 bytes became 51.3, the compactor's 1.61 µs 1.64, query nodes' 3.21 **3.39**, and alerts' p99 102 ms 82. Over the cold start too, query nodes took 17% more.

## Against ClickHouse

CPU ms, cold and warm, in one run each. ClickHouse has its better figure, of zstd for the first rows and of zstd or LZ4 for TrainTicket. f42164c is from an earlier sitting, in which ClickHouse's figures were within a fifth of these.

| | Word | `LIKE` | `ILIKE` | Regular expression | Id | Service |
| --- | --: | --: | --: | --: | --: | --: |
| 3M long messages: f42164c | 210, 21 | 1,480, 173 | 1,393, 234 | 1,900, 698 | 14, 4.6 | 1,422, 31 |
| Now | 17, 2.4 | 1,307, 158 | 1,336, 245 | 1,784, 682 | 15, 1.2 | **132,** 13 |
| ClickHouse | 34 | 839 | 1,156 | 1,347 | 17 | 23 |
| TrainTicket: now | 9.8, 1.8 | **116,** 22 | **143,** 44 | **135,** 45 | 6.2, 1.1 | **22,** 2.1 |
| ClickHouse | 7.7 | 39 | 68 | 43 | 7.3 | 5.4 |

**The goal of twice its CPU is met warm and missed cold.** A cold scan pays for the new process's page faults, for moving the bytes from a blob node, and for Go's zstd. One service pays a request, and whole pages, for each stripe, and prose has short ones.
**That of no more bytes is missed on real logs,** by 6% with its indexes and 22% without. Which columns make the difference is not known.

## Not done

- Longer stripes for old blocks, which would suit one service better. Erasure rewrites them anyway, but keeps their order.
- Numbers as keys.
- Reed-Solomon coding.
