# Exact distinct counts

**Problem.** In a profile of the standard load, `count(DISTINCT user_id)` took 64% of the query CPU, and caching could not
help ([query caches](query-caches-and-hedging.md)). A block of a million rows has about 160,000 users. Merging its cached
set meant hashing each of them into a table too large for the CPU's caches, which cost about what scanning the block did.
Every rule paid that for every block in its window, every minute.

**Options.**

1. *A faster table.* Overlapping its cache misses got a merge down to about 120 ns a value, and huge pages did nothing
   ([the scan](scan-kernels.md)). We needed a hundred times, not two.
2. *Keep 64-bit hashes in place of the values.* Not exact, so no.
3. *Number the values once per node* (ce6d18e). Chosen. A dictionary for each dataset and field hands out numbers from zero
   as values first appear. A cached column remembers the number of each of its strings, so a string is hashed once per
   block, whichever query comes first. A set is then a bitmap over the low numbers, where the common values are, and a list
   of the rest, and sets merge straight from the cache.

A field that is a query's only key uses the same numbers, which helps the top N of users too.

**Figures.** `go test ./internal/engine -bench 'Large/Q[56]' -large-blocks 10`, with and without `-dictionaries=false`, side by side
on two cores of a badly overloaded machine, one run, at ce6d18e. Nanoseconds per row, with the dictionary already filled.

| | Without | With |
| --- | --: | --: |
| Users by region: scanning | 43 | 9.8 |
| from cached results | 19 | 0.17 |
| bytes cached per block | 2,547,712 | 180,224 |
| Users by minute and service: scanning | 52 | 17 |
| from cached results | 24 | 0.98 |
| Top users: scanning | 28 | 18 |
| from cached results | 19 | 9.6 |

**The price.** The first query on a field still hashes everything: on real processes with 20 million events, the first sample of Q5
averaged 2.6 s of CPU and the later ones 0.7 s. Our comparison with peers lets columns be warm, and the numbers count
as part of a column. Dictionaries take 9% of a node's memory, and a cached column of strings 4 more bytes for each. Numbers
mean nothing on another node, so a dataset that spans nodes still sends every value, once per query
([later](merging-between-nodes.md), the receiver stopped hashing them).

**Why it can't change an answer.** The danger is a value that one partial knows by number and another by its bytes, which would
count twice. So whether a value has a number never changes once anyone has asked: a dictionary adds it under its lock or is closed
for good. A cached result's key and its first bytes both name the dictionaries, so one from a replaced dictionary is never read.
The generated tests run with dictionaries that are missing, full from the start, filling up midway, and different on the two sides of a merge.

A value can't be taken out of a dictionary, so a delete had the whole dictionary dropped an hour later. It is now [renewed](dictionary-renewal.md).

**A wrong guess.** After this, the slowest panels of the standard load were still the largest tenant's distinct users. Its few
shards lay on both query nodes, so I blamed sending the values, and tried reading a dataset of up to four shards on one
node. At 150,000 events/s on three cores, with one seed and a load average of 340 to 420:

| p99 | Alerts | Panels up to an hour |
| --- | --: | --: |
| Spread over both nodes | 126 ms | 610 ms |
| On one node, two runs | 2.24 s, 186 ms | 4.6 s, 1.38 s |

The first of those two ran while acknowledgements were slow too, so it says little, but the second is no gain either, and the change
was not kept. The panels are slow on one node as well. My next guess, not tested, is that they wait behind the rest of their
dashboard. In the same runs, many of that tenant's slowest queries found almost no block cached. A delete of a common user would do that,
since it changes nearly every large block.

**Not solved.** Top users still costs a cache miss or two for each key of each block ([no longer](abridged-replies.md)). A field of unique ids fills its dictionary
for no gain.
