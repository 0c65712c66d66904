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

An exact percentile first listed every digit's values, and selected among those. It now runs the plain quickselect over all digits' runs, with each counted by its weight.
That takes 3.9 to 6.1 times as long as a plain one the first time, and 3.0 to 4.1 when repeated, in [the benchmark of lookups](lookup-tables.md). `approx_percentile` takes 3.7 to 5.1 times there.

**Left.** A weighted exact percentile sends all of its values to the coordinator. Weighted states can't subtract deleted rows, so their panes are scanned again.
