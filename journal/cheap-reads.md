# What query nodes fetch, and what is left of their cost

**Problem.** A run at full size ended with query nodes fetching 170 bytes an event, five times its block. Settled, they took 1.25 µs an event, against a bar of 0.9.

**Result.** The 170 bytes were the overload's, and a healthy node fetches a third of that. What it fetched twice is now mostly gone. The processor time fell by about a tenth, and by as much again with huge pages. These changes alone **miss** the bar.

## Each fetch, by its cause

A patched build logged the block, range and caller of each fetch. A byte counts as repeated if the same node had fetched it before.
These are single runs of `bench/standard --seed 11` with one copy, on an EPYC whose other cores were busy.

| Bytes an event | Fresh blocks | Merged blocks | Repeated | Calls a second |
| --- | --: | --: | --: | --: |
| 400,000 events/s, four query nodes, windows filling, seconds 150 to 198 | 35 | 12 | 6 | 175 |
| 300,000, two nodes, `--dense 5m`, the same seconds | 34 | 38 | 28 | 245 |
| The same, in the first 45 s | 59 | 111 | 33 | 780 |
| The same with views off, in the first 45 s | about 60 | about 175 | 74 | 1,155 |

A later run at 40M events/s that did not collapse fetched 53 to 63 bytes, by its nodes' metrics.

- **A fresh block crosses once, whole, in one call.** That is 32 bytes a row. Leaving out the columns that nobody reads would take three calls or more, which cost what those bytes do.
- **Nobody reads a merged block because it was merged.** Slices, first showings, first-time queries and deletes do.
- **Repeats came from expiry, and from helpers.** Nothing was evicted. A tenant's scans come about once a minute and read different columns, so 75 s was too short a life. A helper forgets its blocks after 8 s.
- I did not reproduce the 170 bytes in a settled cluster. With two cores for 470,000 events/s, the ingest node gave way first, and query nodes fetched 49.

## What gained

The costs "before" are from the merged profiles of 64 hosts at 40M events/s. That run was not repeated for each change.

| Change | Before, ns an event | By itself |
| --- | --: | --- |
| Stored columns stay for five minutes | | Settled, 69 bytes an event became 46, and the repeated ones 24 became 3.4. The caches held 1.3 GB for 0.4 |
| A large dictionary's notes are cached apart from its column, as long as its bytes | | Not timed alone. Looking strings up was 9% of the run without views |
| The least garbage is 60%, for 25 | 160 for marking and sweeping | 61 collections became 41 in the warm-up, and 5 became 2 in the measured time. The peak of all roles was 9.1 GB for 8.2, with the caches |
| The heap's profile takes a sample every 8 MiB, in every role | 15 | 0.14 s of a profile became 0.02 |
| A cube's extremes take the quick path, though they count ties | 17 | 0.20 s became 0.13 |
| A fresh block's rows are sorted without a branch | 15 | 0.14 s became 0.10 |
| A rollup of a top N adds up one page at a time | 31 | Within the noise on two cores, whose tenants have few users |
| Nodes on one machine spread no scans | None there | Spread scans were 35 of 110 CPU-seconds in the run without views, nearly all of it `count(DISTINCT)` without dictionaries. It gains nothing on several machines |

The pair in the last column ran side by side, at 200,000 events/s on two cores each, for 50 s after 140. Query nodes took **2.10 µs before and 1.78 after.** Unchanged roles differed by 3 to 23% in the same direction, so the true gain is likely smaller.
The warm-up took 93 CPU-seconds in both. Neither gave a wrong answer. The old build missed the limits on alerts and panels, and the new one none.

## Sweeps

Once first alerts scanned and views were built later, sweeps were half of a cold start's bytes. They kept nothing, so each dashboard fetched its blocks again. They now keep the stored columns and their notes, but nothing decoded.
These are the first 45 s of one run each, at 300,000 events/s on three cores with `--dense 5m`.

| | Bytes an event | Repeated | Calls a second | Query nodes' CPU-seconds | Of those, sweeps' |
| --- | --: | --: | --: | --: | --: |
| Before | 262 | 138 | 1,554 | 73 | 21 |
| After | 159 | 35 | 886 | 66 | 15 |

What is still repeated is mostly scans that want different pages of one column. Fetching it whole once its pieces have cost as much would bound that, but would slow some selective queries of old blocks. It was not tried.

## Huge pages, a third time

A query node's heap now lies in huge pages, up to three quarters of its budget. Nearly all of its work waits for memory, and in a virtual machine each miss of the TLB walks two sets of tables.
These are two pairs as above, for 50 s after 120, with the cores swapped between them.

| Small pages, and huge ones | Query nodes, µs an event | The other roles | Query nodes' CPU-seconds in the warm-up | Peak of all roles, GB |
| --- | --: | --: | --: | --: |
| First pair | 1.84, **1.50** | 2.31, 2.16 | 93, 80 | 10.9, 10.7 |
| Second pair | 1.73, **1.53** | 2.37, 2.36 | 100, 90 | 9.8, 10.0 |

[Two](cache-by-need.md) [earlier](flow-cost.md) tries were taken back, the second because a fresh huge page cost three times what small ones did. Here touching fresh memory took 0.05 ns a byte in huge pages, and 0.64 in small ones.
I did not find why that differs. This machine had 60 GB free, and a kernel whose memory is all page cache must compact it first. **So a machine that is full of page cache may lose,** while the heap grows.

## What stands in the way

With all of this, and with table views and most slices gone, 7b7faef9 took **1.62 µs** on query nodes at 300,000 events/s on three cores, for 60 s after 180. Every limit held, and the peak of all roles was 13.8 GB.
Before, such a run had taken 1.99 and 11.3 GB, with another seed and under the profiler. So small a run pays more for each event than `steady` does, since wake-ups and metrics are paid by the second.

The profile is flat. This is the one at full size, before these changes, in ns an event.

| | | Why it stays |
| --- | --: | --- |
| Intake | 270 | 62 is one miss of memory for each user of a block. 34 is the late rows, which pay for each field of each block |
| Folding | 285 | Exact percentiles, distinct counts and groups by user take 10 to 25 ns for each row and view |
| Slices | 195 | |
| Rollups, consolidation and edges | 105 | |
| Queries' scans of kept rows | 107 | 280,000 rows a query at 2.3 ns. By a model of this, the best width of a segment would save 15 |
| Their scans of fresh blocks, and merging panes | 80 | |
| HTTP, planning and the answer | 140 | About 0.8 ms a request, in hundreds of functions that each run on cold caches. Repeated statements are not planned again. No step is over 12 ns |
| Fetching, RPC and logs | 160 | |
| The collector | 160 | |
| Go's scheduler | 65 | |

## Wrong guesses

- That blocks are fetched fresh and then again once merged.
- That planning is repeated. A statement is planned at its first two sights on each node, and no more. That was 8 ns an event at full size, and about 60 in the second minute of a small run.
- [The cache's first rule](cache-by-need.md) priced a fetched byte at 2 to 6 ns. Between virtual machines it is over 10, and the network fills long before the memory.
