# Metrics beside Prometheus, three runs each

`bench/metrics --history 8m --live 30s --refreshes 2 --query-time 1s` sent a million series that churn. Shardlog and two builds of Prometheus ran side by side on a 32-core AMD EPYC that ran nothing else. Each had six cores, and two more for its senders. Shardlog keeps three copies, and Prometheus one. The two commits ran in turn. Prometheus's figures are from the runs of 39e2a455, with 15 s of live samples. 2.42 is Debian's, and 3.15.1 was built from its Go module. The host stole about 1% of the time in the first two runs of 76604a7c.

| | 76604a7c | 39e2a455 | Prometheus 3.15.1 | 2.42 |
| --- | --: | --: | --: | --: |
| µs a sample, backfill | 3.8, 3.5, 3.3 | 3.3, 3.4, 3.2 | 13.7, 14.7, 13.7 | 18.9, 19.2, 18.2 |
| µs a sample, live | 4.6, 4.0, 4.0 | 4.2, 3.6, 3.8 | 13.9, 16.1, 15.6 | 18.0, 18.6, 21.7 |
| Bytes a sample in one copy | 3.6, 4.0, 4.7 | 4.7, 4.1, 4.0 | 6.3, 6.2, 7.1 | 6.3, 6.2, 7.1 |
| The same after 30 minutes | 3.4, 3.0, 2.8 | 3.4, 2.0, 3.5 | not run | not run |
| Ten panels, every step, ms of waiting | 1,228, 1,112, 1,270 | 1,270, 1,168, 1,080 | 1,244, 1,132, 939 | 1,878, 1,977, 2,093 |
| Ten panels at a refresh, ms of CPU | 1,145, 1,335, 1,250 | 965, 1,075, 1,295 | | |
| A rule over 30,000 series at a refresh, ms | 233, 208, 176 | 132, 145, 126 | 206, 167, 178 | 449, 428, 583 |

Only the last row's change is outside the old range. These runs compared no answers, since each system had a process of its own. A run of 150,000 series did, and all eight queries equalled 3.15.1's to the last bit.

## Against the aims

**CPU for a sample: met at a million series,** at a quarter of Prometheus's. **At 150,000 it is missed:** 12.2 µs against 13.7, in one run on three shared cores. The idle cluster of eleven processes uses 0.067 cores, which at 10,000 samples a second is 6.8 µs. A sample's own cost there is 2.1 µs against 10.3. So only a cheaper idle cluster can meet it.

**Queries: missed.** A first showing is level with 3.15.1's, and about 0.6 of 2.42's. In a profile of `sum by (namespace) (rate(…))` over 18,000 series and 80 steps, finding the series was 14% and decoding them 12%. Nearly all the rest was Prometheus's engine. So storage that cost nothing would still take three quarters, and half needs operators of our own.

A refresh gained little here, where [a window of 20 minutes](../promql-steps.md#figures) had gained three times. The likely reason is that the merges of a refresh reach back over most of an eight-minute window.

**Bytes: missed for a short history.** The figure swings from 2.0 to 3.5 between equal runs, and follows the number of blocks that are left: 468 gave 2.0, and 895 gave 3.5. A series pays for its labels in each block. The guess, not checked, is that the runs end at other points of the planner's buckets of time, with small groups that still wait for company. With 300,000 series and 20 minutes it is 2.0. No run had hours of history.

## What each change gains by itself

These ran on two or three cores of a busy machine.

| Change | Load | Before | After |
| --- | --- | --: | --: |
| A selector's sorted series are kept | The last row above | 176 to 233 ms | 126 to 145 |
| A plain selector at one time reads only each series' last sample | `count(m > 0)` over 9,000 series, two runs each | 47, 44 ms | 36, 28 |
| [Like requests go to one partition](../samples-layout.md#partitions) | 300,000 series in eight partitions, one run each | 8.1 bytes | 3.4 |

**Dividing a query by series was not built.** The engine's aggregation waits for memory, which is 13% of that profile, and that is all the CPU that smaller parts could save. Sums of parts would also differ from Prometheus's in their last bits, unless the parts were whole groups. It would shorten the wait on idle cores.

## A thousand rules

`--series 300000 --rules 1000` evaluates each rule every 15 s, on three cores, in one run each. All rules had an answer from their last period, and none was `unknown`. An evaluation took 3.75 ms at 76604a7c, 3.71 at 39e2a455, and 5.14 in Prometheus 3.15.1.

So neither change to selectors showed there. The profile still had the building and sorting of labels, since the rules' series do not fit in 1% of a node's memory. Keeping a metric's series once, for all its selectors and as ids alone, is the next step.
