# Reference runs after the cheaper cold start

This is e0b611f7 against c1638c7, in turn, three times each, on a 32-core AMD EPYC virtual machine. Both got their load from the new build's `bench/standard`. "Stolen" is how long the machine's cores waited for its host.

**`steady` and `whale` ran side by side,** on their own cores and one disk, and `whale` had only one copy. c1638c7 is dearer here than [by itself](reference-after-table-views.md), so compare only within this page.

```sh
standard --binary BUILD --warmup 90s --dense 5m --history 10M --seed 7301 --rate 800k --duration 60s --check-for 3s \
  --cores 0-7 --gen-cores 16-23 --fill-cores 0-7,16-23 &
standard --binary BUILD --warmup 90s --dense 5m --history 10M --seed 7501 --whale --rate 600k --duration 70s --check-for 1s \
  --copies 1 --cores 8-15 --gen-cores 24-31 --fill-cores 8-15,24-31 -- --replicas 1 --log 1 --blob 1
```

## `steady`

**The bar of 1.35 times the events per CPU-second is missed. By the medians the new build gives 0.96 times,** where 3a8df41b gave 0.79. Its worst run is worse than c1638c7's.

| Build | Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99, all / ten largest | Panel p99, likewise | Acknowledgement p99 | Limits missed | Least share answered in the warm-up | Stolen |
| --- | --: | --- | --- | --- | --: | --- | --: | --: |
| c1638c7 | 217k | 2.10, 1.29, 0.51, 0.38, 0.26 | 25 / 33 ms | 60 / 120 ms | 485 ms | **The ten largest's acknowledgements, at 510 ms** | 65% | 984 s |
| New | 155k | 3.33, 1.46, 0.62, 0.72, 0.26 | 74 / 71 ms | 120 / 196 ms | 470 ms | **The ten largest's long panels, at 3.55 s** | 89% | 59 s |
| c1638c7 | 181k | 2.63, 1.51, 0.60, 0.42, 0.33 | 26 / 31 ms | 84 / 164 ms | 310 ms | None | 94% | 46 s |
| New | 209k | 1.95, 1.39, 0.53, 0.63, 0.24 | 25 / 34 ms | 67 / 166 ms | 360 ms | None | 92% | 5 s |
| c1638c7 | 217k | 2.14, 1.29, 0.51, 0.34, 0.28 | 24 / 32 ms | 64 / 234 ms | 305 ms | None | 94% | 3 s |
| New | 219k | 1.85, 1.30, 0.53, 0.59, 0.25 | 24 / 29 ms | 77 / 222 ms | 355 ms | None | 95% | 25 s |

No answer was wrong, in all totals, about 20,000 positions and the rows of 32 to 40 answers a run. Alerts' windows were full, and panels' a quarter full. Peak memory was 31 to 34 GB.

- By the medians, query nodes take 1.95 µs for 2.14, and compactors 0.63 for 0.38. The ranges of query nodes overlap.
- **Every run of either build refused queries for 60 to 80 s of its warm-up.** The bar is none after 10 s.

## `whale`

**The new build has no figures for its cost or its waits, and its answers were not checked.** A timeout of 400 s cut off all three of its runs, and one of c1638c7's, in the check that comes before the report. The other two ended with about 25 s to spare. Why the new build needed longer was not traced.

| Build | Share answered in each 10 s, % | Events per CPU-second | Query nodes | Alert p99 | Panel p99 |
| --- | --- | --: | --: | --: | --: |
| c1638c7 | 80, 3, 47, 16, 27, 61, 98, 57, 59, 99, then 100 | Cut off | | | |
| New | 57, 77, 100, 71, 99, 95, 91, 86, 94, 97, 97, then 100 | Cut off | | | |
| c1638c7 | 88, 17, 50, 88, 17, 100, 100, 78, then 100 | 115k | 6.55 µs | 55 ms | **3.3 s** |
| New | 75, 94, then 100 | Cut off | | | |
| c1638c7 | 100, 19, 66, 100, 34, 57, then 100 | 127k | 6.00 µs | 74 ms | **2.42 s** |
| New | 79, 100, 100, 99, then 100 | Cut off | | | |

The first nine shares are the warm-up's. They leave out timeouts, which are learned of later. So all that this shows is that the new build's cold start refuses fewer queries, and that its worst run still refused some in the measured time.
