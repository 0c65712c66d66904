# Exact sums, ranks and sketches

**Problem.** Compaction regroups rows, and must not change an answer. A float64 sum depends on the order of
its addends: in our trials of ClickHouse, DuckDB and VictoriaLogs none always gave the same bits on
several threads. So every aggregate's state must be a function of the values alone, whichever way a
block happened to store them.

All figures are from one core of a shared 2.3 GHz Xeon VM. The same code ran up to twice as slowly
when the other cores were busy, so compare only within a column.

## Sums

`go test ./internal/exact -bench Sum`: nanoseconds per value, into 50 groups.

| Way | Quiet machine, one run | Busy machine, three runs |
| --- | --: | --: |
| Plain float64 (not exact) | 0.69 | 1.42-1.45 |
| Integers into 128 bits | 1.03 | 2.16 |
| Floats into a wide accumulator only (552 bytes a group) | 5.8 | 11.2 |
| **Floats split into a whole part and a fraction** (48 bytes a group) | 3.7 | 7.0 |
| **The same from a decimal column**, division included | not yet written | 5.5 |
| Floats too small to split, which fall back to the wide one | 9.4 | 18.4-18.9 |

Every float64 from 2^-11 to 2^63 is an int64 plus an int64 over 2^63, so two 128-bit integers sum those
exactly. The rest go to a wide accumulator that a group gets only when it needs one. Integers land in the
same whole part, so `1` and `1.0` need no telling apart. Rounding happens once, at the end.

Options dropped without building them here:

- *Summing a decimal column's digits* (0.8 ns in the prototype). It gives the sum of the decimals and not of the floats.
  The two differed in 58 of 2,000 groups there, so re-encoding a block could change an answer.
- *A fixed point chosen for each block, folded into a wide accumulator* (1.4 ns in the prototype, so faster than what we
  have on large blocks). It pays for a fold per group and block, and needs the wide state in every
  group: 17 ns a row there with 215,000 groups. Most of our scans are of small blocks, and most states sit in a cache.

**What I got wrong.** I took the fallback for rare and finished it with `big.Rat`. But a latency in
seconds, such as 0.000123, needs it, and one `avg` then took 18 µs: 54 ms for a panel of 3,000 points.
Rounding the digits directly takes 0.57 µs, against 0.02 for an ordinary sum (`-bench Mean`, one run each).

I also took `avg` for the rounded sum over the count. That makes the mean of three 0.1s greater than 0.1, so the
quotient is now corrected by what the roundings lost (c2ee324).

## Exact percentiles

An alert may ask for the p99 of tens of millions of values every minute, nearly all of them from cached
blocks. So merging must not touch each value. A block's values are sorted once, into runs of fixed-width
entries with running counts. Merging keeps a reference to the bytes, and a rank is found by quickselect over
all the runs at once, with a binary search in each. From twenty cached blocks of a million rows, p99 by 50
services takes 1.0 ms. The price is under 3 bytes a row in the cache.

Nanoseconds per row for that query, over blocks of a million rows:

| | First version (3fca4bc) | Now (81f5bc1) |
| --- | --: | --: |
| Straight to the answer | 40 | 7.3, 12.3, 18.3 |
| Filling the cache on the way | 43, 71 | 12.1-12.3 |

The first version sorted every 131,072 values "while they are in the CPU's cache", and joined the
runs afterwards. The profile put half of the time in that sort and a sixth in the joining. Now keys are 32 bits
where they fit, and are not sorted at all if the answer comes first. When they are, the crowded low end is
counted in place and only the tail is radix-sorted.

Workers' states were at first merged through their encoding, which sorted them all. They now hand over their unsorted pages
(96e730f): with four workers, 8.6 ns a row against 17.1, side by side in one run.

Still slow: sending such a state to another node joins its runs, which reads every entry. Asking for a
histogram first and then for one bucket would avoid that, and was not built.

`percentile_disc` can rank strings, and `ORDER BY` puts them after numbers. Taken literally, the p99 of a latency
with a few `"n/a"`s is `"n/a"`, without a warning. So in a group that has numbers, other values count as
the wrong type. That also keeps `approx_percentile` within 1% of it.

## Sketches

t-digest and sampling depend on order, so they were out. We wrote both sketches rather than use a library
because they must reset without allocating, and merge straight from their encoding.

- **Percentiles** round each number to seven significant bits and count those. That is DDSketch's idea with a
  shift in place of a logarithm, which could differ between CPUs. The error is at most 1/128. Buckets come in
  pages of 64, since one window over all of them would let two values, 1e-300 and 1e300, cost a megabyte.
  Allocating pages anew for each block made filling the cache from 130-row blocks cost 48.5 µs a block; reusing them, 14.9.
- **Distinct counts** are HyperLogLog with 2^14 registers and Ertl's estimator. Up to 2,048 values it keeps
  shortened hashes, and the switch depends only on how many there are. Standard error over 60 trials: 0 at 100
  values, 0.02% at 2,048, 0.48% at 5,000, 0.70% at 40,000 and 0.82% at 300,000.
