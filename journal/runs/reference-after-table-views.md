# Reference runs after table views

Old and new builds took turns, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. Both got their load from the new build's `bench/standard`. "Stolen" is how long the machine's cores waited for its host.

## `steady`, 3a8df41b against c1638c7

**The bar of 1.35 times the events per CPU-second is missed. By the medians the new build gives 0.79 times, so it is dearer than the release.** This is the whole reference run, with a shorter check.

```sh
standard --binary BUILD --seed 7301 --rate 800k --warmup 90s --duration 60s --dense 5m --history 10M --check-for 3s --cores 0-7 --gen-cores 16-31 --fill-cores 0-31
```

| Build | Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99, all / ten largest | Panel p99, likewise | Acknowledgement p99 | Limits missed | Least share answered in the warm-up's first minute | Stolen |
| --- | --: | --- | --- | --- | --: | --: | --: | --: |
| c1638c7 | 113k | 5.31, 1.71, 0.88, 0.51, 0.36 | **1.16 / 3.75 s** | **refused** | 400 ms | 5 | 56% | 512 s |
| New | 195k | 2.14, 1.40, 0.60, 0.66, 0.27 | 27 / 28 ms | 97 / 162 ms | 355 ms | 0 | 98% | 96 s |
| c1638c7 | 238k | 1.65, 1.33, 0.49, 0.40, 0.29 | 22 / 25 ms | 93 / 162 ms | 300 ms | 0 | 97% | 3 s |
| New | 189k | 2.24, 1.45, 0.60, 0.66, 0.28 | 25 / 29 ms | 89 / 116 ms | 365 ms | 0 | 94% | 7 s |
| c1638c7 | 242k | 1.71, 1.28, 0.47, 0.33, 0.27 | 20 / 23 ms | 61 / **320** ms | 305 ms | 1 | 94% | 1 s |
| New | 141k | 3.81, 1.45, 0.71, 0.76, 0.30 | 59 / 70 ms | 192 ms / **1.1 s** | 435 ms | 2 | 87% | 5 s |

No answer was wrong, in all totals, over 18,000 positions and the rows of 70 to 115 answers a run. Alerts' windows were full, and panels' a quarter full. Peak memory was 30 to 35 GB with either build.

- **The loss is 1.1 µs an event:** about 0.5 in query nodes, 0.3 in compactors, and 0.1 each in ingest and blob nodes. Compactors' share is the summaries, and was 0.45 [before](reference-after-ticks-and-summaries.md), on another length of run.
- **The cold start decides the worst run.** Both builds refuse queries for a minute, and only 4 to 11% of the warm-up's first showings come within 250 ms. The last run had little time stolen, but the deepest dip, and its query nodes took 3.8 µs. That its builds lasted into the measured minute is likely, and was not traced.
- So summaries have not yet paid for themselves on this load. Its panels nearly all repeat, and their views were cheap already.

## `whale`, e925f319 against c1638c7

**The new build is dearer here too, and holds no more limits.** One of c1638c7's three runs timed out. Nothing was wrong, in a thin check.

```sh
standard --binary BUILD --seed 7501 --whale --rate 600k --dense 5m --history 10M --warmup 90s --duration 70s --check-for 1s
```

| | New | c1638c7 |
| --- | --- | --- |
| Events per CPU-second | 90k, 102k, 106k | 136k, 142k |
| Query nodes, µs | 8.13, 6.82, 6.75 | 4.85, 4.55 |
| Compactors, µs | 0.83, 0.87, 0.72 | 0.41, 0.45 |
| Alert p99, ms | **110, 228,** 66 | 48, 54 |
| Panel p99 | **4.55 s, refused, 1.34 s** | **2.18 s, 1.94 s** |
| Long panel p99 | **28 s, refused,** 700 ms | **2.4 s, 2.04 s** |
| First showings within 250 ms, % | 0, 0, 35 | 20, 5 |
| Their newest buckets' p99 | 520 ms, **1.28 s,** 400 ms | **2.4 s, 2.04 s** |
| Least share answered, % | 71, 41, 38 | 12, 28, and 22 in the run that timed out |
| Limits missed | 4, 8, 2 | 4, 4 |
| Stolen, s | 1.6, 54, 6 | |

## Half of `fleet`, bcee98ef against c1638c7

**It no longer falls to nothing, but it does not hold.** The commands are [the earlier ones](reference-after-ticks-and-summaries.md), without `--memory`, and with 20 s of warm-up. Both builds served after 8 to 12 s.

| Build | The first generator's requests that were answered, % of each 10 s | Mean | Stolen |
| --- | --- | --: | --: |
| c1638c7 | No load: its history was in too late | | 0 s |
| New | 26, 4, 14, 26, 20, 33 | 20% | 23 s |
| c1638c7 | 0, 0, 0, and then stopped | 0 | 1 s |
| New | 74, 23, 50, 91, 40, 75 | 59% | 5 s |
| c1638c7 | 0, 0, 0, and then stopped | 0 | 0 s |
| New | 60, 38, 98, 69, 92, 75 | 72% | 1 s |

Alerts' p99 was 0.6 s or more in every 10 s. The runs were stopped 15 s after their load, before the oracle had finished, so **no answer was checked.** [The causes that were found](../fleet-collapse.md) include some that were mended after this build.

## Table views alone, off against on

This is 81aeed14 with and without `KeepsTables`. To save time, `whale` at 450,000 events/s and `steady` at 700,000 ran side by side on eight cores each, with 80 s of warm-up. That was a mistake: **a timeout of 290 s cut off all six `whale` runs and one `steady`** before their reports and checks.

| | Off | On |
| --- | --- | --- |
| `steady`, events per CPU-second | cut off, 237k, 236k | 232k, 225k, 206k |
| Its query nodes, µs | cut off, 1.43, 1.36 | 1.37, 1.41, 1.62 |
| Its panels' p99, ms | cut off, 33, 31 | 33, 37, 39 |
| The least share that it answered in the warm-up, % | 76, 99.3, 98.6 | 100, 100, 97.3 |
| The same for `whale` | 63, 100, 100 | 86, 89, 86 |
| How long `whale` refused queries, s | 10, 0, 0 | 40, 30, 50 |

The five `steady` runs that finished held every limit, with no wrong answer in a short check.

**Table views cost `steady` about 5%, and make `whale`'s cold start refuse queries for half a minute or more.** What they gain for a new dashboard afterwards has been seen only [on crowded cores](../table-views.md). They have since been [kept only on demand](../cold-start-cost.md).
