# What a query node keeps, and when it asks another

[Views](views.md) have since replaced the results that were kept for each block.

All figures here were taken on three cores of a machine that other builds and tests were loading heavily (load average 30 to 60
on 32 cores). Counts can be trusted; times are only good for comparing runs that alternated.

## Results per block

Nearly every query repeats over a sliding window, so a block's partial result is kept under the plan's fingerprint
(`scan/results.go`). [Repeating queries](repeating-queries.md) has what came of that, and the rival design.

**Deletes in the key.** The obvious key is the list of deletes that apply to the block. Then every delete spoils every result
of the dataset, and a delete that the state has forgotten needs a rule of its own. The key is instead the *number* of rows
hidden. A block's hidden rows only grow along the log, so the number names the set. A delete that misses a block costs one pass
over its own columns, shared by all queries, and the results stay. Retention is not in the key at all: it narrows the window.

**The window's edge.** A block that the edge crosses was at first scanned in every query, and that was most of the cost of a
repeated panel. It is now cut into up to 16 fixed slices of time, each cached like a block. `BenchmarkSlidingWindow`, three
alternating runs, ms per query:

| | | | |
| --- | --: | --: | --: |
| No result cache | 19.8 | 14.9 | 10.9 |
| Whole blocks only | 4.40 | 2.99 | 2.20 |
| With slices | 1.34 | 0.76 | 0.64 |

**Not kept:** results of small fresh blocks, which are compacted away before an alert comes round again, and results that cost
as much to merge as to compute.

**Where it does not help.** Under the standard load at 200,000 events/s, in its fourth minute, exact distinct counts took 64% of
the query CPU that a profile could put down to a kind of query, and percentiles 13%. A block's set of users is nearly as large
as the block, so these queries rescan their whole window, and their cost grows with it. Caching per block can't mend that. Two
smaller steps followed from the same profile, and their gain was not measured apart: a node that has all of a dataset's shards
now finishes the query and sends rows instead of sets (encoding sets for the coordinator had taken 2.4 of 62 CPU-seconds), and
a scan with large results uses fewer goroutines (merging theirs had taken 5.1 of the 18.6 s of the distinct-count panels).

## Columns

One CLOCK over everything would let a scan of all history flush the results that alerts come back to once a minute, so columns
of large blocks have a ring of their own. A column is written to disk only on its second fetch: most blocks are compacted
within minutes, and the same disk may be taking three copies of every event.

A parsed statement takes 40 times its text (46.8 MB for 7,500 alert rules). The first statement cache was bounded at 1 MB of
text, less than those rules, and every panel's one-off text would have gone through it. Now a text is kept from its second use.

## Hedging made things worse at first

The first rule raced a second node after four times a query's usual wait and 60 ms at least, and gave back the allowance for
any race that was won, on the belief that a win shows a slow node. It doesn't: when both nodes are busy, the second try wins
about half the time. And the second node is cold, so it fetches and decodes the whole window for one answer.

Two nodes, the standard load at 200,000 events/s, with the log and the blobs in memory:

| | Queries | Hedged | Won | Fetched |
| --- | --: | --: | --: | --: |
| First rule, after about 170 s | 6,138 | 727 (12%) | 316 | 5.2 GB |
| Second rule, after about 250 s | 9,525 | 140 (1.5%) | 48 | 3.3 GB |

The second run also had four times the cache, so the bytes are not down to hedging alone. The second rule waited eight times
the usual and 250 ms at least, and gave back the allowance only if the second try took under half as long as the first had
already taken. Three such wins in a row shun the node.

**That rule (dcc6e36) failed two fault tests, and their limits were raised to fit it**: from 65 to 255 ms for a slow node, and from
155 to 305 ms for a paused one. That was wrong, not least because alerts have 100 ms. It is the allowance that bounds a storm,
whatever the floor. In 5b74ab7 the limits are back, and:

- The floor is 60 ms again. With the factor still eight, only queries that usually take under 31 ms are raced before 250 ms.
- Such early races may use only the upper half of the allowance, so that jitter can't spend what a slow node will need.
- A ping unanswered for 100 ms is reason for a race that is paid for in the same way. Only at 250 ms is it free.
- Races that overlap count as one towards shunning. Otherwise a hiccup of 70 ms would send a node's work to cold caches for 10 s.

On virtual time, two nodes that each take 5 to 305 ms at random are raced 67 times in 5,000 queries. The standard load on three
cores of a shared machine, 90 s at each of 100,000 and 200,000 events/s, had no race under either rule, so it shows no storm but
does not tell them apart. Nor did a pause of 5 s (two races won under each). The runs in the table above were not repeated.

Racing early exposed an older bug: a try on a silent node, with no other node left to ask, was awaited until the query's timeout.
It is now given up after its patience.

## A slow node refused though nothing had failed

With the race detector on two cores, the test with 66 nodes and 8,192 partitions ended in `shards_unavailable` in two runs of
three, and took 54 to 88 s. A trace showed two causes, both of them a node taking its own wait for a processor for another's fault:

- Shards were given up after 2.5 s with no progress, when the log was in memory and had only to be called.
- Pings looked unanswered, which set off hundreds of free races a second, up to five deep, each making a cold node load shards.

Longer limits would only move the load at which that happens. Instead the waiter yields to the other goroutines and sees how late
it is (`sched.Lateness`). A late look at the snapshots counts for two at most, and a ping is allowed eight times the lateness on top.
Three runs then passed in 6.1 to 7.4 s. The two changes were not measured apart. A blob read still has a limit by the clock.

The test that checks every answer against its history is another matter. Eight copies at once on two cores, with the race
detector, missed its 20 s wait six times. No query was stuck (the slowest of 9,451 took 1.7 s), and a profile was flat: the wait is
for 300 or 600 answers, and a quarter of a core gives about 15 a second. It was left as it is.

## A block is too long a turn

The scheduler first took turns between blocks, on the guess that one takes 50 ms at worst. A regular expression over a million
rows takes seconds, and every query starts out as a short one, so one monstrous query held all processors. It showed as other
tenants' alerts going from 320 ms to 4.65 s at p99 under the standard load. Now the engine's checks for cancellation also yield
(`Slot.Polite`). A small query every 10 ms beside another tenant's monster, three alternating runs, slowest wait: 1,370, 1,514
and 977 ms before; 6.0, 4.2 and 6.7 ms after. A pair of runs of the standard load settled nothing, as the machine's load
average passed 800 and the old build did not show the fault that time.

## On real processes

One dataset of 8,192 partitions and 2,000 small blocks on three query nodes, one run: 1.1 s for the first query, then 69 to
108 ms. With a query node paused, 753 ms for the first and 80 to 169 ms after. With two of three log nodes gone, a refusal
that named all 8,192 shards after 3.3 s. An idle node took 0.6% of a core and 28 MB; following about 2,700 shards, 1.0 to 1.4%
and 60 to 68 MB.

The standard load at 150,000 events/s, with all roles and the generator on those three cores, and one query node paused and
another killed: no wrong answer and no refusal, but the latency limits were missed by far (alerts p99 1.6 s, panels 6.6 s).
That was before the slices, and before a tenant's long queries were ordered by their use instead of their age.

With a budget of 1 GiB and 100,000 events/s, a monstrous query sent again and again was refused 17 times as too large, and the
larger query node peaked at 986 MB. The other tenants' alerts went from 35 to 194 ms at p99, which misses the limit of double.
The load average was above 1,000, so this needs a quiet machine. One thing to try is holding very long queries to half the
processors, since a node that shares its cores with other roles leaves none free for them.
