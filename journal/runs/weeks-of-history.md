# `weeks` at several times the history

**The question.** What do a new dashboard, a lone delete and an erasure cost as history grows, and what does that come to at 14 days?
`weeks` had run only at 1 times the history. The longer ones need 32 quiet cores and up to 52 GB, and the development machine's cores and disk were all taken. One virtual machine of 32 cores is the least that answers it.

**The answer.** 14 days of the standard load's deletes would cost **76 µs an event, against a bar of 2.** Nearly all of that is lone deletes, at 37 ns for each stored row. That is twice what c1638c7 takes.
Panels that summaries serve hardly grow with history, and the refresh after a delete is far quicker than c1638c7's. No answer was wrong.

## The runs

10 January 2027, on an AMD EPYC with 62 GB, with the data on a memory disk. So the restart was not cold. Each column is one run, of 5a4393db unless it says otherwise. 16 times did not fit.

```sh
weeks --binary $BIN --times $N --seed 77 --cores 0-7 --gen-cores 8-31 --fill-cores 0-31 --duration 3m --warmup 30s --checked 4
```

| | Bar | c1638c7, 1 | 1 | 4 | 12 |
| --- | --: | --: | --: | --: | --: |
| Rows of history | | 126M | 126M | 504M | 1.5 billion |
| Cores at rest | | 0.06 | 0.07 | 0.08 | **3.2** |
| A served long panel: CPU-seconds | 0.3 | **1.59** | **0.47** | 0.09 | **0.97** |
| Its first showing, p99 | 2 s | 1.12 s | 550 ms | 1.24 s | **Timed out** |
| An unserved dashboard, for each row: ns | 40 | **202** | **339** | **291** | Unknown |
| Bytes | | 13.4 | 26.6 | 25.4 | Over 15 |
| Its first buckets, p99 | 1 s | **1.88 s** | 88 ms | 68 ms | 228 ms |
| A lone delete, for each row: ns | 0.5 | **17.5** | **38** | **37** | Unknown |
| Bytes | 0.3 | **4.6** | **8.0** | **7.8** | **Over 2.6** |
| The refresh after a delete, p99 | 2 s | **3.4 s** | 76 ms | 87 ms | **21 s** |
| Erasure, for each row: ns | | 260 | 1,080 | 752 | Unknown |
| Alerts' p99 under load | 100 ms | 46 ms | 33 ms | 43 ms | **200 ms** |
| Panels' p99 | 250 ms | **840 ms** | **395 ms** | **540 ms** | **720 ms** |
| Long panels' p99 | 2 s | **2.4 s** | **2.2 s** | **2.9 s** | **29.5 s** |
| All query nodes killed: alerts back; panels | 10 s | 3; **29 s** | 2; **29 s** | 3; **29 s** | 3; **29 s** |
| Cores busy under load | | 1.59 | 2.10 | 2.86 | 4.63 |
| Peak memory, GB | | 8.4 | 9.8 | 10.9 | 22.2 |

Panels were back at the same second in every run, so that figure probably shows when the next new dashboard had passed, and not the restart.

**The run at 12 times never came to rest.** Its compactors still took three cores when the wait for them ended, most likely to summarize the history. The tool takes that for the idle cost and subtracts it, so its costs are too low. Four long panels of 474 timed out in it, and its memory grew by 88%.
It filled in on 16 cores. c1638c7 ran on cores 16 to 23 while the run at 4 times went on, so those two shared the machine.

## Projected to 14 days

`weeks project` on the runs at 1 and 4 times gives these slopes. Two points can't show that they are straight.

| | For each row | The median tenant's 6.5 billion |
| --- | --: | --: |
| A served dashboard | Nothing that shows | |
| An unserved dashboard, shown twice | 275 ns, 25 bytes | 1,800 CPU-seconds |
| A lone delete, and the next refresh | 37 ns, 7.7 bytes | 240 CPU-seconds |
| The whole load | 2 cores for a billion | |

An event meets 2,016 deletes in 14 days, which is 74 µs, and two erasures, which are 1.8.

In both builds a delete reads about a third of what the three unserved panels read. One of those is an approximate count of users, which [must be scanned again](../taking-rows-out.md) when a user is deleted. So most of a lone delete's cost is probably that panel's refresh, and not the search.
The new build reads twice as much for those panels as c1638c7. I profiled neither.

## What I got wrong

With the run at 12 times, `weeks project` found a slope of zero for deletes, and said that the bar for 14 days had held. It now refuses a run that never came to rest.
