# Keeping one tenant from slowing the others

**Problem.** One tenant's 50x burst, or its monstrous query, may at most double the others' p99. They cost 2.3 to 4.8 times, although
the scheduler already put short queries first.

All runs: 7 cores of an 8-core virtual machine, two query nodes, 200,000 events/s. Its host got busier as the hour went on, and filled
history at 1.5M events/s at first and 1.0M later. So compare a run with its own calm minute, not with another run.

    go run ./bench/standard --rate 200k --history 24M --warmup 35s --duration 190s --disturb monster@0s+60s \
        --disturb burst@130s+60s --cores 0-6 --gen-cores 7 --check-for 1s -- --ingest 2

## Where the wait came from

I expected assists in garbage collection, and evicted results. Execution traces of d9e2075 showed that the wait was mostly below our scheduler:

- **The world stopped for up to 86 ms.** `append` can't be interrupted while it copies, and the monster doubled tables of tens of megabytes, into fresh
  pages. It also raised collections from one in 8 s to 8 or 15, and each that began during a copy held every goroutine. Marking took up to 260 ms for the same reason.
  Assists were 0.1 to 0.4 s in all.
- **Ready goroutines waited for a thread.** In the burst, 4,462 waits on one node in 8 s were over 2 ms, and they came to 45 s. Short jobs may run beside
  long ones in our scheduler, but Go had no thread for them, nor for the network.
- **Each monster began as an ordinary query**, with six processors on each node for its first second. It failed soon after that, and came again.

## What was done

- `grow.By` copies in steps (1ce8661). The longest stop in the next traces was 7 ms, and 13 ms on the busier host.
- Go gets half as many threads again as there are slots. A tenant that was idle starts without waiting for anyone to yield.
- Query, log and blob nodes ask the kernel for turns of 0.3 ms, which get them a core sooner when they wake.
- A query's last run sets its repute: huge from 30 ms on (7c986b3), or one processor if it ran out of memory (56b4f08).

Others' p99 in ms, calm and disturbed. Bold misses the limit.

| | Monster: alerts | panels | Burst: alerts | panels |
| --- | --- | --- | --- | --- |
| Before, with other timing, and traced | **20, 45** | 44, 55 | **20, 150** | **44, 180** |
| The first three | 16, 24 | 90, 99 (long ones **37, 88**) | 16, 22 | 90, 110 |
| The same, on shelves of results | **12, 32** | 36, 47 | 12, 23 | 36, 44 |
| That without the spare threads and short turns | **15, 30** | 41, 62 | **15, 86** | **41, 320** |
| Huge by repute, monster only | 27, 41 | 39, 66 | | |
| The same, on the busy host | 33, 64 | **118, 260** | 33, 50 | 118, 188 |
| One processor for the hopeless, on the busy host | **31, 64** | 76, 126 | 31, 32 | 76, 59 |
| The same, at 0f339dc | **24, 77** | **45, 98** | 24, 33 | 45, 55 |

The fourth row suggests that threads and turns matter for the burst and not for the monster, but the host slowed during it, and the generator's own lag
reached 110 ms. The two were not measured apart. A p99 of a minute's panels is their fifth slowest or so, which makes this a noisy test.

**The burst now holds, but the monster is still a miss: 1.5 to 3.3 times for alerts.** Giving it one processor did not visibly help, against my
expectation. What is left is probably the collector: the monster keeps millions of small sets and bags, marking them took over 200 ms in the last trace,
and Go marks on every idle thread meanwhile. States without pointers should mend that. The monster's minute here also begins while some alerts are on their first run.

## Not built

- **A lower priority for the threads of long jobs.** An ordinary user can't raise it again, so such threads would have to be thrown away. And one
  that is starved while it holds a lock, or while a collection waits for it, stalls everyone.
- **Repute by tenant.** It would catch a monster that changes its text, which now gets a second as an ordinary long query each time. But the largest
  tenants run huge first-time queries all day, and their panels would pay.
