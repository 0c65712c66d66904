# Why the checker's long run fails `fresh`

**Problem.** CI refused the work that is now 36845d6e, among other things because the lane `faults` failed `fresh`: a query node gave no whole answer on one dataset within 5 s, after the last fault. fe104f07 had failed so once. The work's own notes blamed its changes to views, as a guess.

**Finding.** Neither build has a stall. The lane's load takes about as many cores as it has, and more as the run goes on. The scheduler serves first the tenant that has used least, so the busiest tenants take the whole shortage. In a run on six cores, their median answer took 1 to 20 s while the others' took 0.3 s. No goroutine waited for anything but a slot or a peer.

All runs here are single ones of `test/check --seed 2 --rate 1000`, with a pause of a sequencer each minute, on six cores of an AMD EPYC whose other cores were overloaded. Figures are cores in use from 60 to 150 s. The six are nearly full in every row, so what one role saves goes partly to the others.

| Build | Query nodes | All processes | Queries refused or timed out, 120 to 150 s |
| --- | --: | --: | --: |
| fe104f07 | 2.05 | 5.46 | 659 |
| 0ecec3e6, which has the refused work | 2.16 | 5.65 | 519 |
| 66d33f8c | 2.30 | 5.77 | 708 |
| The same, without table views | 1.81 | 5.66 | 168 |
| The same, with `GOGC=200` | 1.81 | 5.49 | 239 |
| The same, with the two changes below | 1.91 | 5.53 | 175 |

## What changed

They were not timed apart.

- **A tabulator borrows its scratch rows** for each scan, and indexes few rows by hash. Those were over a quarter of all that a query node allocated, since hurried panes are tiny.
- **A small heap that is full of pointers may use the room below its limit.** The garbage was capped at 60% of the live heap, so a node with 350 MB live and a limit of 896 collected once a second, at a third of its CPU. It may now have up to 512 MiB more. Heaps over about 850 MB are as before.

## Runs of the whole lane

| Build and cores | Result |
| --- | --- |
| 0ecec3e6, six, shared with compilers | Stopped without a verdict after 14 minutes. Nearly half of all reads were being refused |
| 981061d2, eight | Failed `recovers`, by [TMB1](bugs/tmb1-a-tombstone-for-every-merge.md) |
| 58fcc79a, eight, beside other overloaded cores | Passed. In its last minutes, up to a tenth of reads were refused |

## The lane `race-checker`

`TestPromises` failed `fresh` twice in one run at 6084a581, while compilers and other tests ran on the machine without regard to the lanes' cores. Under half of its reads succeeded. So both builds were then run once, side by side, each on twelve quiet cores and with the race detector.

| Build | Verdict | Most cores in use | Reads that succeeded | Processor time |
| --- | --- | --: | --: | --: |
| fe104f07 | Passed | 11.3 | 72% | 1,494 s |
| fa550b70 | Passed | 11.1 | 76% | 1,280 s |

The lane fills its cores in both builds, so it has no room for a machine that is twice as slow. That is not mended.

After the speed work, the lane passed at 9491281d and **failed `fresh` at dabc91d5, on a quiet machine.** The two differ in the product only by a zstd reader. One query of the busiest tenant got no answer within 5 s, and 72% of reads succeeded. In a further run that was made only for its profiles, the two query nodes took 5 cores and the compactor 1.5. Half of the query nodes' time was the race detector's own, and no step of theirs was over a ninth. The commonest refusal was 429 for too many queries at once. No fix was found, and the test was not changed. Removing table views gave this lane little room, though it took a quarter off the processor time of `faults`.

## Wrong guesses

The budget for hedged reads, and the smaller heap of 36845d6e, were the first suspects. The first two rows of the table cleared both. Queries that wait for views were the next, but a dump of the goroutines had none.

## What is left

The margin is still thin, above all under the race detector. The busiest tenant takes the whole of a shortage, so a floor under each tenant's share of a full node is the next thing to try.

In that run's calm last half minute, the two datasets with the standard load had a third to all of their reads succeed in each 5 s, with medians of up to 1.7 s. The other eight had nearly all succeed, in 0.2 s.
