# A cache that holds what is in use

**Problem.** Query nodes' memory rose until it met any budget. At 150,000 events/s the block cache held 3.0 of their 6.4 GB after three minutes, nearly all of it decoded columns.
One plain scan marked a block as wanted for good, and from then on every column that anyone decoded of it stayed. The collector added 60% on top.

**The rule.** Cloud machines price a processor at about 8 GB, so a byte costs 0.125 ns for each second that it is held. As in ski rental, an item should go once holding it has cost what making it again would.

| | To make a byte again | So it stays for |
| --- | --- | --- |
| A decoded column | 1 ns (16 ns a row for 20 bytes) | 10 s |
| A stored column, a third of the size | 2 ns on loopback, 6 between machines | 75 s: rounded up, to outlast a rule's minute |

- Each item has a last day, which a hit moves without a lock. A table of items by that day lets each sweep look only at those that are due.
- A first scan decodes into scratch memory, and only a second within 10 s caches the result. A test holds the engine to keeping nothing of a column.
- The collector's room is a quarter of the live heap, or eight times the part that has pointers, and at most the old 60%.

## Figures

`bench/standard --rate 150k --dense 5m --history 2M --warmup 90s --duration 60s --seed 11 -- --replicas 1 --log 1 --blob 1`, on four cores of a busy Xeon. Both query nodes together, at the end, before the flow kept rows.
One run each, so trust the bytes and not small differences in time.

| | Resident | Cache | Fetched in all | Collections |
| --- | --: | --: | --: | --: |
| Before | 6.4 GB | 3.0 GB | 2.37 GB | 40 |
| First try: views' builds keep no bytes, and the collector's room is an eighth | 3.1 | 1.0 | 4.02 | 129 |
| As built | 3.35 | 1.2 | 2.66 | 70 |

So it fetches 12% more than a cache that never forgets. With the flow, which spares alerts the cache, it held 0.25 GB at 100,000 events/s, beside 1.45 GB of views and kept rows.

At half of `steady`, once, the cache ended at 1.3 GB against ab18a17's 8.6, having fetched 5.8 GB against 6.7. But the flow's rows took what it gave up, and the peak of all roles was the same: 19.5 GB against 19.0.
Query nodes' memory was then falling, since Go returns the warm-up's heap slowly, where ab18a17's was rising.

## What lost, and wrong guesses

- **That a build reads its blocks once.** Each rule's first build reads the same five minutes, and so does the rebuild after a delete.
- **That marking a heap of flat columns is nearly free.** With an eighth of room it took 7% of the processor time, and with a quarter 2.5%.
- **That a column costs only its decoding.** Its strings' numbers go with it, at 130 ns each, and a cold start worked them out three or four times. A column's life now grows with its dictionary.
- **Huge pages for the heap** (0854f5b9, then removed). Side by side at 100,000 events/s, once: 3% less processor time when steady and 8% less while building, for 8% more memory. It also relies on how Go's runtime picks addresses.
