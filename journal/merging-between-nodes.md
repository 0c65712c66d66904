# Merging large results between nodes

**Problem.** On real machines, the slowest alerts and panels of the largest tenants were exact distinct users, top users and exact
percentiles, at 0.4 to 6 s, some with most blocks cached. No benchmark covered that path, so I wrote one. `BenchmarkNodes` puts
6 million rows on three nodes, each with its own dictionaries and two workers, and answers from cached results, encoding included.

Its profile showed three things. The largest item in a distinct count was the coordinator hashing values that it had hashed for the
last query. Percentiles were already sent as (value, count) runs, but joining runs allocated 161 MB to send 11. And top users spent
its time growing arrays and missing the cache in them.

**Options for the hashing.**

1. *Presize, and copy keys in bulk* (c49e46c). Kept, but distinct users by region went only from 144 to 125 ms, in one run.
   A lookup still misses the cache three times.
2. *Tell the sender which values we know,* so that it sends only numbers. That would save the bytes too, but it needs state
   in the protocol and a way to recover when either side drops a dictionary. Not built.
3. *Send each value's number beside it, and let the receiver remember* (9b51b4c). Chosen. The receiver's dictionary keeps an array from
   the sender's numbers to its own, under the sender's random id. A reply still stands alone, so a lost array only costs hashing.
   Neither side ever changes a number, so an entry can't go stale. It holds no values, so there is nothing to erase.
   Replies grow by 5 to 9%, and a dictionary by up to half.

Percentiles now count loose values and runs straight into pooled scratch (c49e46c). Sums keep their fractions in a second array
that integers never touch (508d469).

**Figures.** `go test ./internal/engine -bench Nodes -large-blocks 6`, on one core for each version, side by side, three runs, at a load
average of about 110 on 32 cores. Milliseconds for all three nodes' work. "After" is 508d469, with the arrays already filled.

| | Before | After | MB allocated |
| --- | --: | --: | --: |
| p99 by service | 103-126 | 76-79 | 161 to 27 |
| p95 by hour and region | 82-98 | 29-44 | 110 to 17 |
| Distinct users by region | 95-108 | 24-30 | 68 to 18 |
| by five minutes and region | 112-128 | 36-44 | 84 to 44 |
| by minute and service | 159-191 | 63-88 | 132 to 59 |
| Top users by count | 186-250 | 155-195 | 132 to 109 |
| by sum | 365-384 | 233-314 | 292 to 169 |

With real processes and no cached results (`bench/peers --systems shardlog --events 10000000`, three cores, the same busy machine),
in CPU ms. The order was after, before (aa6636e), after, before. Q2 should not have changed, and shows the noise.

| | Q2 | Q4 | Q5 | Q6 |
| --- | --: | --: | --: | --: |
| Before | 141, 127 | 241, 259 | 308, 343 | 542, 452 |
| After | 139, 129 | 173, 211 | 169, 191 | 421, 489 |

**What did not work.** I expected the new union to speed up a first-time percentile on large blocks. In the engine's own benchmark it
did not: 10.2 against 9.9 ns a row over two nodes, in one run. So Q4's gain above probably comes from allocating less, which I did not
check. Q6's is within the noise. Neither ClickHouse nor the standard load was run again for this entry.

**Not solved.** These are factors of 1.1 to 4, and the slowest queries miss their limits by ten and more. ([Later](abridged-replies.md),
the first two of these were built another way, and the third for distinct counts.)

- Top users sends and merges every group. Asking each node for its leaders and a bound, and then for a few exact totals, would avoid that.
- A percentile sends each group's distinct values. A first round of coarse counts would leave one narrow range to send.
- A coordinator with none of the dataset's shards has no dictionary, and hashes everything. Giving it one would keep values on a node
  that doesn't see their deletes. Passing the query to a node that has a shard would be better.
- Replies are merged one after another, on one processor.

**Removed later.** Once the sender kept a map to the reader's numbers ([abridged replies](abridged-replies.md)), the receiver's map of option 3 gained nothing beside it, and was deleted.
