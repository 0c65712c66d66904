# What summaries cost compactors

**Problem.** With summaries, compactors took 0.85 µs an event in `steady`, where c1638c7 took 0.40. The bar for building summaries is 0.25, and the aim for merging and summaries together was 0.45.

## Where it went

This is half of `steady` with one copy, on three cores of a crowded AMD EPYC. Each column is one profile of one minute, with 24M events. Times on that machine differ by a third between runs, so the counts say more.

```sh
standard --seed 7301 --rate 400k --warmup 60s --duration 70s --dense 2m --history 5M --copies 1 --query-scale 0.5 -- --replicas 1 --log 1 --blob 1
```

| | 76604a7c | 08f57642, with dearer learned tables | 72549709, on a far more crowded machine |
| --- | --: | --: | --: |
| Compactors, µs an event | 0.94 | 0.75 | 0.87 |
| Ingest nodes, which show the crowding | 1.75 | 1.28 | 1.71 |
| Merging, CPU-seconds | 8.9 | 6.8 | 10.5 |
| Tabulating rows | 4.3 | 4.1 | 4.6 |
| Writing and merging summaries | 1.9 | 1.0 | 1.0 |
| Choosing tables | 2.6 | 1.8 | 0.7 |
| Those three, for each second of merging | 0.99 | 0.99 | 0.59 |
| Rows that sets read, and of those shared | 71M, none | 43M, 14M | 55M, 12M |
| Memory allocated | 10.0 GB | 7.6 GB | 4.6 GB |

Each minute still had some of the cold start's history and choices. The last run refused some batches, and ended with 17 jobs due. So summaries take about 0.26 µs where they took 0.37, but **the gain in all is within the noise of these runs.**

**Merging was not the regression.** Each row is merged once. But each set of tables fetched and decoded it again, new sets read the history, and every shard tried tables on a sample for each new set.

## What each change gains

The figures in ns a row are from a loop over 3M rows of one tenant, in four pieces and their minute, with old and new in turn, twice each.

| Change | Before | After |
| --- | --- | --- |
| Sections are Huffman planes, not zstd frames, and a key's strings are interned once (cca3bda3). The two were not timed apart, and the bytes are the same | Writing: 46 and 43 | 19 and 19 |
| A tighter loop for pairs, decimals split by vectors, and histograms' counts found before they are touched (cca3bda3) | Rows: 117 and 108 | 104 and 107, which is **no clear gain** |
| Trials count classes without packing them, and pass over a key whose header shows too many strings (cca3bda3) | `Fit` took 10% of the profile | It was not in the next one, whose minute had few wishes |
| All sets of a cell share one pass (08f57642) | Each set fetches and decodes | A third of the rows that sets read were shared |
| Looking pairs up with no branch on new classes | 361 and 400 in all | 375 and 423: **none**, on tables that were mostly hashed |
| A table's own keys are numbered as one group, each in the rows that have it (0e863b97) | 357 and 382 in all, and 335 bytes allocated a row | 251 and 266, and 157 bytes |

The last two rows are of the later learned tables, of which one has eleven keys. Its six sparse keys had each met all of its 86,000 classes. Decoding into scratch space was not timed.

**A pass shares one job's memory.** Splitting that evenly would have a set give up tables that it has room for alone. So the later jobs of a pass are dropped when it is short, and are planned again.

**Wished tables read all history,** and in `weeks` compactors read 1,035M rows for 165M events in five minutes. After a cold restart that competed with queries for the disk. Filling only as far as the wishing query reaches would have a wider window scan.
So wishes' history runs at a lower priority, and past 2.5 hours it gets a minute of jobs at once and then an eighth of the processors. No run here was long enough to reach that pace.

## What stands in the way

**The aim of 0.45 µs is missed.** A merge alone takes 0.28 to 0.35 on this machine, with 0.07 more for its bytes. No function has over a tenth of that: picking values 9%, the word index 12%, filters 9%, interning 10%, clustering 10% and decoding 8%.
The learned tables take 0.2 to 0.25, spread likewise over numbering, sums, histograms and registers, most of it in cache misses. What would gain more is fewer tables, which would serve fewer panels.

## Wrong guesses

- **That tabulating inside the merge would gain much.** Fetching and decoding are about 25 ns a row, once the sets share them. A merge has only one field in hand at a time, and a piece spans several merges. It was not built.
- **That vector gathers would look pairs up sooner.** One that the scans use took 1.2 ns an element here, as a plain loop does.
- **That the lower priority starved merges.** Runs of the checker on three full cores took up to two minutes to finish after their last fault. I took passes that hold a processor for the cause, and built a gate for them. Side by side, both builds passed and no merge waited for a processor, so the gate was dropped. The delay was not traced.

## Checks

```sh
go run ./test/check --seed 9432 --rate 3000 --shards 6 --nodes 3,3,2,2,2,1 --faults kill,pause,cut-minority --hold 2s --rest 3s --duration 70s --also summaries \
  --require compaction_shared_rows_total,query_summaries_searched_blocks_total,compaction_regrouped_blocks_total,compaction_overtaken_corrections_total
```

That passed. The checker caught the bugs that were planted in shared passes, in shared searches and in overtaken corrections. A node's audit caught the one in groups of keys, but that run was cut off before its verdict.
