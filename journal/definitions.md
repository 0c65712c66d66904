# Derived fields and weights

**Problem.** Both change what a statement means, and plans and results are kept on every query node. None may outlive a change.

**They are bound into the plan.** A derived name becomes its expression, and a weight a part of each aggregate. Results are keyed by a plan's fingerprint, so views and slices needed no change.
A coordinator plans by the definitions that it last saw, and sends them with the request. The home shard's reply has those at the answer's own position. If they differ, the query runs again.
That costs no round trip. It does cost a second run of each node's first query after a change or a start.

**Weights were built twice.** Times are for 5M events with weights of 1, 10 and 100, in 20 groups: the median of three first-time queries, on a busy machine.

| | Plain | As a rewrite | In the engine |
| --- | --- | --- | --- |
| `count(*)` with a filter | 20 ms | 22 ms | 35 ms |
| `avg` | 30 ms | 865 ms | 83 ms |
| `approx_percentile` | 42 ms | 3.1 s | 152 ms |
| `percentile_disc` | 64 ms | 21 s | 1.1 s |
| `stddev` | 123 ms | over 30 s | 327 ms |

The rewrite summed products, and collected pairs of a value and its weight. It was right, and touched no kernel, but worked row by row. It also rounded each product of a float.

The engine now keeps **an ordinary state for each binary digit of the weights**. A row of weight 10 goes into those for 2 and 8, by the usual kernels. A result doubles and merges the states from the highest digit down,
so it has the very bits that repeated rows would give. A state for each distinct weight would be quicker for three rates, but dynamic samplers have hundreds.

**Left.** A weighted exact percentile sends all of its values to the coordinator, which selects among them on one core. Weighted states can't subtract deleted rows, so their panes are scanned again.

**Not built: replacing a lookup table in one step.** A delete and a batch are two records, and a dataset may have several shards. One record that does both would need its own rules for repeats, rollbacks, salvage and erasure.
