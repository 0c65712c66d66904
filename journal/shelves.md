# Shelves: keeping results through deletes and compaction

[Views](views.md) replaced shelves in 8251dcd. The last commit that has them is 4b5de55.

**Problem.** Once five-minute windows were full, query nodes cost 7 to 16 µs an event, where short runs showed 3. At 400,000 events/s on seven cores they refused
up to a tenth of all queries. The metrics said why. In one minute, with 24 million new events, queries scanned 8.8 *billion* rows while their clients waited, and the
caches evicted 150,000 entries. Each block's result sat in the same CLOCK ring as fresh blocks' columns, and is read once a minute; a column is read many times a second. So the
cheap things pushed out the dear ones. Over long history a delete did the rest: it spoiled every large block's results, and the erasure ten minutes later spoiled them again.

## Options

1. *Results by bucket of time, advanced along the log.* Built and [dropped](repeating-queries.md) before: late events touch every bucket.
2. *One running total for each query,* adding rows as they enter the window and subtracting them as they leave. Not built. It needs no merging at all, but extremes and
   estimates can't subtract, and a total that has gone wrong has nothing to be checked against.
3. *Pieces that list their rows, all in one place, and carried forward* (ed70f94). Chosen, because it keeps the one property that made bundles safe. A piece is a hint that each
   query checks, so every race between rehearsal, replay and queries can only waste work.

What carries a piece forward:

- **A delete.** Hidden rows are listed in the order in which deletes hid them, so the number that a piece saw says which are new to it. Those few rows are copied out of the
  block once for all queries ([pages](block-pages.md)), and [subtracted](taking-rows-out.md).
- **Erasure and merges** (38b7d86). The output has its inputs' rows less those hidden at its stamp. If the pieces knew of no later delete and the numbers of rows agree, the rows
  are the same. That check needs no record of what was hidden, which the log has by then forgotten.
- **The window's start** cuts a block where the next windows will start, not on a grid. An alert then scans about 100 ms of rows there, not a sixteenth of a block.

## Figures

The standard load at 400,000 events/s after five minutes of warm-up, seed 5, on one quiet 8-core machine, one run each, 70 to 90 s measured. The first two rows had seven
cores, with a generator that lagged on the eighth, and the others six. Other changes landed between rows, as named, so a row does not measure shelves alone.

| Code | Query µs an event | Alert p99 | Panel p99 |
| --- | --: | --: | --: |
| Before (c1b3a44) | 11 | refused | refused |
| Shelves alone | 9.3 | 0.1 to 1.3 s, by 10 s | 0.4 to 8 s, by 10 s |
| With paged blocks, paged top N, and more memory | 5.5 | 275 ms | 1.08 s |
| With packed percentiles and renewed dictionaries | 4.7 | 166 ms | 1.3 s |
| With duties by shard, and merges carried (38b7d86) | 3.2 | 35 ms | 178 ms |
| With a paced standby and later last touches (f1d92cb) | 3.4 | 37 ms | 200 ms |

The last row is no gain. It stays for the sake of a machine near its limit, where a standby's catching up had taken 57 s of processor slots in a minute, but that is not shown
either: the one run of it at that load met a three-second stall of all roles, which I could not explain.

On 200 million rows of dense history, with 225 million more arriving over 15 minutes and 25 deletes (38b7d86; 250,000 events/s, six cores, one copy), alerts had a p99 of 46 ms and panels 194 ms.
First-time queries missed: two top-user queries over 160 million rows took 13 s. Query nodes cost 5.5 µs an event there, against 20 in the last long run, on other machines.

## Wrong guesses

- **I expected shelves to be enough.** They filled their 830 MB within six minutes, mostly with exact percentiles at 3 bytes a row in each of three ranks, and then queries
  scanned as before. Packing those five to seven times tighter mattered as much as the redesign.
- **The cold spikes were blamed on moving shards, and then on hedging.** Both were plausible, and neither was it. The same second stalled in two runs with one seed, which pointed
  at a delete. A node that served one shard of a dataset and stood by for another had one flag for both, took itself for a standby, and when busy dropped its pieces instead of mending them.
- **I left merges out at first,** reckoning a second scan at 0.3 µs an event. Counting rows by cause showed second-tier blocks to be 70% of all rows scanned ahead, part of it for that flag.
- **A fresh block's rows were guessed from its range of times,** which one late event stretches over days. Scans of a million fresh rows then thought themselves tiny, and took one processor.

## Not solved

- Exact distinct users by minute and service, for the largest tenants, is the tail: 0.4 to 2 s. Every refresh unites and translates all of the window's sets, since late events touch every minute.
- At 1M events/s, 40% of the rows scanned ahead were of whole second-tier blocks over 15 s old. That should be the standby, but I did not confirm it.
- Alerts scan a merged block again when their window's start reaches it.
- A cold node has every query scan its own window. After a start on dense history, some were refused for 30 s.
- A query that repeats four times a second costs 20 to 30 ms of CPU over all processes, of which scanning is under a tenth. The profile is flat, and mostly waking threads.
