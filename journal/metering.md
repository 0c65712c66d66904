# Metering work

**Problem.** The scheduler shared processors between blocks. But one row could take minutes (200 nested `translate()` over 20 MB), planning ran outside the scheduler, and memory was planned by compressed size.
Eight small queries stopped every query node, and the same text as a delete stopped all compaction, also after a restart.

**Refusing costly expressions** by a static estimate was the obvious cure. It can't be the only one: cost depends on the values, and a delete that has been accepted can't be refused later.
So an estimate guards only new deletes, and everything else is counted as it runs.

**The meter** counts work in units of about a nanosecond: for each operator, and for each byte that a function reads or writes. About twice a millisecond it looks at its context,
which for a query is also where it gives up its processor to another tenant. It never changes a value, so replicas that meter differently still agree. Planning has the same meter, and takes a processor
and an account only once it passes the first pause, so an ordinary query waits for nothing more than before.

**Decoded size** is in each block's header. A query is charged before it decodes. A merge is divided into runs once it has the headers, and an output that could take no more is marked as full.
Without that mark, blocks with too many field names were merged, split and merged for ever.

**Costly deletes** must be applied in the end, so they get a lane of their own: one job at a time, holding no processor or memory that others wait for. A tenant enters it by the processor time of the searching thread.
Time on the clock would put every tenant there on a starved machine.

## Callers without a token

A bound on connections that refuses the newcomer is a way to shut everyone out. On each port the newcomer now takes the place of the oldest connection that has shown no token, once that has had a quarter of a second.

## What the hostile tenant found

It is a phase of the checker. Its first run, with budgets of 128 MiB, came after all of the above. These are peaks over the budget, in single runs.

| | Query | Compactor | Ingest | Retention | Log |
| --- | --: | --: | --: | --: | --: |
| First run | 2.67 | 2.50 | 2.41 | 2.18 | 1.91 |
| 0d42e92, with four more attacks | 1.35 | 1.10 | 1.31 | 0.93 | 1.23 |

The promise is 1.25, so [it still fails](runs/fault-checks.md#known-weaknesses). [Built strings](built-strings.md) were a cause of their own.

None of the first run's excess was in the paths that I had metered. It was PostgreSQL messages, allocated at the length that they announce; the parser's C heap, with an arena for each thread; one copy of a delete's text for each shard;
checkpoints, all built at once; and the rule that one request may pass its budget so that the largest body can be served. A node with a small budget now refuses such a body.
Caches also give way now to whatever else is live: their size follows the live heap, since a heap near the runtime's limit has the collector take most of the processor.

The later attacks found that one tenant's costly views could hold every place in the queue of builds, so a step now gives up its place after a second. A search for all matches of `a(?:.*c)?` is quadratic, and could not be
stopped for 1.5 s. Patterns that can read far past their match now get a quarter of the matches (0.4 s), and the others as many as fit in memory.
