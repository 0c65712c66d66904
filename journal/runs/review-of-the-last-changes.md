# A review of the last changes

A model that wrote none of them read the changes after 5a4393db, and tried some on real processes. Each trial was run once, on one busy machine.

## What it found

| Find | How | Outcome |
| --- | --- | --- |
| One flipped bit in a record's header made a start erase the copy. For 12 of a header's 29 bytes every chunk still verified, and a large blob of any age was exposed on a node with under 1,000 of those | A flip in each byte, on a fake disk | Fixed in af763ec8. The rest is open, as [OPN2](../bugs/opn2-a-header-that-is-destroyed-before-it-is-listed.md) |
| A drain that waited for a doubtful copy gave no reason | Reading | Fixed in af763ec8 |
| After a restore, `apply` with a *longer* retention deleted events without `--expire-events` or a warning, since any put ends the hold | A real restore: 100 events became 0 | Fixed in 734586de |
| `apply` printed a short secret from the environment, if it stood in a URL's path | A real cluster | Fixed in 734586de |
| An exported folder does not apply after a restore, since its placeholders have changed | A real restore | The manual now says so |
| A comparison drew a running total, or a point in PromQL, though the events before it had expired. A table that looked back past its range showed such a figure with no note | Reading, and then the browser | Fixed in 234a54bb, by the reviewing model, so nobody else has read that fix |

## What held

- **Doubtful copies.** Reading found none that counts towards a quorum, lets a good copy be dropped, or escapes erasure. On real processes, all three copies of three blobs were damaged in different chunks after a kill. The answer was exact, and the copies were mended within 25 s. With two of three copies damaged, blob nodes went from this build to c1638c7 and forward again, and the answers stayed exact.
- **`apply`.** About 35 files covered a byte order mark, CRLF, tabs, odd retentions, bad URLs, secrets in errors, pruning and bad panels. An export applied without a change. A run that a closed pipe stopped halfway was finished by the next. c1638c7 refuses `dry_run` for a dataset or a dashboard, so a check never becomes a change there.
- **Named targets.** Three rules shared one for 70 s, in which it was put 10 times and deleted and made anew 8 times, while 10 log, ingest and query nodes were killed. The last address heard of all 12 alerts, none of the 13 addresses was left with one firing, and each call had its own address's header. A restored cluster told the target again.
- **A view's gaps that are read from summaries** (fb78d2e2). In a build that printed each use of that path, `TestSummariesGiveThePlainAnswerWhateverHappens` passed 25 times on its three seeds, and took the path 335 times.
- **By reading only:** the budget for hedges, a batch's retries, the reuse of cached blocks' memory, a connection's first request at the door, the handover of a late node's logs, the longer wait for a silent founder, the smaller entry for a dataset, units, variables with several values, and the sample behind `dataset show`.

## Limits

| Case | Verdict |
| --- | --- |
| [OPN1](../bugs/opn1-an-open-segment-drops-damaged-copies.md)'s damaged header | **No limit.** The log and the peers have the name, and often the header has too |
| [KN36](../bugs/kn36-deletes-pile-up.md) | **A limit.** The sender is told the truth. The check comes before the delete's first record, and the 429 names the quota, the cause and the ways out. The size of the bound is a choice |
| [KN39](../bugs/kn39-a-starting-node-knew-no-targets.md) | **A limit.** Both pairs of histories look the same to the nodes that run. The number of readers is a choice, and the manual gives it |
| [KN65](../bugs/kn65-a-replay-started-again.md) | **A limit.** The sender is told the truth: the 503 names the shard, changes nothing, and may be retried. The wait could be shorter, as its page says |

## Changed tests

No existing test, lane, verdict or limit was loosened, skipped, reseeded or retried, as of 5aac0e02. The edits follow renames, add cases, or are stricter: the checker now bounds a restored cluster's `now()`, a dataset's entry may take 512 bytes in place of 632, and the tests of OPN1 and NA9 must now pass. The expected count of log nodes changed with `plan`'s default.

Two new runs, which CI does not make, were changed after they had failed. [Their page](check-of-rare-paths.md) has the failures.

- The runs of full and robbed hosts gained `--then kill-all`, since no client had noticed a fault. That adds a fault and drops no check, and they still fail unless the host gives up its work and takes it back. They are as strict.
- The run of wide requests failed `fresh` on 128 shards, and the test has 64 and an eased load. That is a lighter workload, so it shows that the path is right, and nothing about overload.

The new tests of doubtful copies passed 10 times under `-race` on two busy cores. Those of hedges, retries, the door and sizes passed 3 times so, and those of `apply` and named targets on real clusters once. None that was read races a timer.

## Not reached

- **The fault checker's verdict on fb78d2e2's path.** A run with `--also=summaries --faults=kill` took it 50 times, but was cut off by its time limit on two cores of an overloaded machine. A lighter one was stopped before its first fault, for the same reason. No counter names that path, so no run can require it. [Its author's run](../cold-start-cost.md#checks) with summaries passed.
- A real power cut, or a drain after one. Kills with flipped bits stood in for the first, and the second was read.
- Doubtful fragments on real processes, and `apply` or named targets in a cluster of two builds.
- A trial of units and of several values in the browser, beyond their own tests.
