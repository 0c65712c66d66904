# KN54, KN57, KN62: What CI and the checker leave out

- Status: partly fixed. The rest is open, for lack of time
- Kind: gap in the tests
- Found by: the project's own records
- Test: `.ci/run planted features coded-faults`
- Cost: two lanes of about four minutes, on 8 and 12 cores

## What CI now runs

Two planted bugs; `search`, derived fields, weights, tails, sources and replacements under seven kinds of fault, with the default timers; and the three faults of coding with `--also all`.
Each of the two new runs passed at least three times in a row on six cores of a busy machine, in 3.4 to 4.7 minutes. The first does not wait for erasure, which takes up to 25 minutes with those timers.

## Why the coding run had been taken out

Two such runs on six shared cores had taken minutes over damaged fragments. One alone keeps 5.4 cores busy. Beside a run of the features it collapsed as in [K9](k9-collapse-of-a-starved-fleet.md): it failed `fresh`, under a tenth of reads were answered at worst, and it was stopped after 160 s in its first fault. Each fault of coding waits until every dataset is served.
That is the likely cause. With the six cores mostly to itself it passed five times in five. The fault took 9 to about 85 s with its recovery, and why that varies was not traced. In one slow run the damage was repaired within 13 s. In two quicker ones no pass of the scrub stalled.

## What is still left out

| Row | Gap |
| --- | --- |
| KN54 | CI lacks the scenarios at full size, the test of crowds, all but two of the checker's planted bugs, the audit's, stepping clocks, the run for saved slices, the hostile tenant and 300 processes. Tests of full disks skip without root |
| KN57 | The whole list of planted bugs has not been run on this code. The outside checks' clients and reproductions are not in the repository |
| KN62 | All that [the manual](../../docs/internals/testing.md#not-checked) lists as not checked |

## The order of the lanes

[CI15](ci15-a-crowded-lane.md) has a later order.

A lane starts when the one before it has started and its own cores are free. A model of that, given these times, ends the earlier order at 1,623 s, where CI took 27.5 minutes with its builds.
The present order is the best that a search found, with each time varied by up to 12%. With the two new lanes it ends at 1,452 s, and no order can beat 1,381 s. That is calculated, not measured.

| Lane | Cores | Seconds | Starts at |
| --- | --- | --- | --- |
| race-cluster | 9 | 1,149 | 0 |
| test | 6 | 868 | 0 |
| race | 8 | 623 | 0 |
| faults | 8 | 418 | 0 |
| race-query | 5 | 678 | 418 |
| sim | 4 | 481 | 418 |
| features | 8 | 220 | 623 |
| coding | 4 | 170, a guess | 843 |
| lint | 2 | 174 | 843 |
| checker | 6 | 274 | 868 |
| race-checker | 12 | 426 | 1,017 |
| modules | 4 | 356 | 1,096 |
| coded-faults | 12 | 270 | 1,149 |
| planted | 4 | 206 | 1,149 |
