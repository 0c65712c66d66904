# Reference runs of the shared flow and the new write path

`bench/standard --dense 5m --history 10M --cores 0-7 --gen-cores 16-31 --fill-cores 0-31`, alternating with ab18a17 on a 32-core AMD EPYC virtual machine, with a new seed each time. Panels' windows were a quarter full.
No answer was wrong: every position was checked, and the rows of 18 to 600 answers a run. The host had other tenants. "Stolen" is how long the machine's cores waited for it, of about 2,500 CPU-seconds a run.

## `steady`, 42628da

| Build | Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99 | Panel p99 | Limits missed | Peak memory | Stolen |
| --- | --: | --- | --- | --- | --: | --- | --: |
| ab18a17 | 104k | 5.70, 1.64, 1.07, 0.67, 0.49 | 12.8 s | refused | 6 | 40 GB | 27 s |
| New | 146k | 3.77, 1.53, 0.66, 0.43, 0.40 | 57 ms | 1.6 s | 3 | 35 GB | 8 s |
| ab18a17 | 129k | 3.66, 1.83, 0.96, 0.68, 0.56 | 114 ms | 2.4 s | 3 | 36 GB | 25 s |
| New | 225k | 2.01, 1.16, 0.55, 0.36, 0.31 | 27 ms | 120 ms | 0 | 32 GB | 4 s |
| ab18a17 | 108k | 4.64, 2.03, 1.09, 0.83, 0.59 | 275 ms | refused | 6 | 35 GB | 182 s |
| New | 151k | 3.81, 1.35, 0.71, 0.36, 0.33 | 51 ms | 4.5 s | 4 | 37 GB | 231 s |

By the medians that is 1.40 times the events, where the goal is 2. Query nodes are at 0.81 (goal 0.4), and the write path at 0.68 (goal 0.6). The best run also had the thinnest panels, at 20%. Why query nodes cost nearly twice as much in the other two was not traced.

## `rules`, 332ac9b

| Build | Events per CPU-second | Query, log (µs) | Alert p99 | Answered | Stolen |
| --- | --: | --- | --- | --- | --: |
| ab18a17 | 59k | 10.5, 1.21 | refused | 69.1% | 1,224 s |
| New | 73k | 10.0, 0.88 | refused | 98.4% | 270 s |
| ab18a17 | 58k | 12.1, 1.31 | refused | 98.0% | 29 s |
| New | 84k | 8.3, 0.89 | 2.4 s | 99.9% | 4 s |
| ab18a17 | 73k | 8.7, 1.35 | 7.9 s | 99.4% | 1 s |
| New | 82k | 8.8, 0.85 | refused | 96.9% | 3 s |

Five more runs, of 42628da on a Xeon, show when alerts wait. For most of each minute their p99 is under 80 ms. They miss from its second to its sixth second, when a third of all rules come and every dataset's segment closes.
The rush is worst within 125 s of the start ([UA1](../bugs/ua1-slow-after-a-cold-start.md)), so a run's verdict depends on where in the minute it began. Folding was 30% of query nodes' CPU, and answering 21%.

**Tried, and removed:** having long upkeep begin on one slot while rules are coming (4b13a19). Alert p99 was 12 ms and 1.6 s with it, and 480 ms, 170 ms and refused without. Those runs began at different seconds, so they show nothing.
The next try should fix that with `--start-at`, and also try closing each dataset's segments at an offset of its own.

## `whale`, 26677bd

One pair, from before the cube and from before a fix to waiting queries. Both builds filled the eight cores: ab18a17 answered 45% at 9.8 µs an event on query nodes, and the new one 48% at 10.7. It has since run only [at half size](../flow.md).
That build's `steady` was no better than ab18a17's either (110k against 108k), although every small run had been. **Small runs with thin windows hid the regression.**

`varied`, `hour` and `fleet` were not run at full size.
