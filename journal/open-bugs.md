# The list of open bugs

At fe104f07 the manual said that its page of known issues had every open bug. A model's reading of the project's own records found that it did not (ADM117). Some bugs were only in the journal, and some had become "limits" although their pages named a fix. Outside tests then found about a hundred more.

So [the README](../README.md#known-issues) now has the one list, and that page is gone. The ids that begin with ADM are from that reading. Those without a page are described only by their line in the README.

## Limits that became bugs again

A case is a limit only if no fix is possible. These have a fix in sight that was not built, so they left [the limits](../docs/limits.md): KN14, KN15's notice, KN23, KN26, KN32's fourth case, KN34, KN36, KN39, KN46, KN55, KN65, SK2, TD1, FS1's token, FS2 and ADM103.

## Limits with an unanswered objection

These stay in the limits for now, since each suggested fix seems to drop new events or refuse ordinary use in the other history, or is a feature. **Nobody has answered the objections, and no fix was tried.** One that can't be answered is an open bug, and ranks with the losses.

| Id | The case | The objection |
| --- | --- | --- |
| KN8 | A deleted document comes back if it is resent after the key window | The argument holds only after erasure. Marks could be honoured until `erase_within` ends |
| KN8, SHP2 | Events without ids count twice in a new batch | A time finer than a millisecond already identifies a request. It could identify each event |
| NT1, PRB1, HLD2, SND1, THR1 | An event without a time counts again after the key window | With an id or a key, its mark could be looked up while its row is stored |
| KN3 | `send` saves a half-written last line | It could hold back a last line without a line end |
| KN4 | `send` skips a new file with a saved one's events, and exits 0 | It could fail and name the flags, as it does for a CSV |
| CNX5 | Stray quotes swallow rows | It could name every cell that spans lines |
| DRV8 | A cut line in a Kafka message swallows the next event | A flag could say that each line is one event |
| CK2, KN25 | A rollback undoes later deletes and revocations | Each could be copied to the backup's place as it is made |
| REV1 | A lost drop can't be repeated exactly | A drop's reply could have positions too |
| A7 | A disk's clone takes the blob store over | The machine's identity could be noted |
| ADM101 | Events from before cluster version 4 count twice when they are resent | Row 82 of the promises has no such exception, and no argument was given |
| ADM104 | The greater of two values counts, and a tail shows a retried sample again | For tails there is no argument. An exact retry could be dropped by its hash |

## Tests that are looser, or missed a bug

[A review](runs/review-of-loosened-tests.md) settled ADM144 to ADM147, ADM149, ADM151 to ADM155 and ADM157. These remain.

| Id | What |
| --- | --- |
| ADM142 | The expected failures of KN8, SHP2, NT1, PRB3, ZAP4 and KN35 were removed or rewritten |
| ADM143 | Rows of the promises were weakened. [The list](../docs/promise-list.md#rows-that-were-weakened) now says so |
| ADM148 | Partly restored: an end may still be 20 s late for each rewind |
| ADM150 | No run of the checker on hosts has had all faults at full load |
| ADM156 | Three tests that failed by chance were changed. They look as strict |
| ADM158 | Only the simulator catches a deposed sequencer's stale reads. No check of real processes catches them in CI |
| ADM159, ADM160 | The checker missed a planted missing shard in PromQL, and three planted bugs in views were not shown to be caught |
| ADM161 | The search for erased values can't see into summaries' tables, and the checker has no loss that needs a salvage |
| ADM162 | Outside checks of summaries, marks and samples have reached few faults of disks and clocks, and not S3 |

KN64, KN66, KN69, KN71 and KN73 have no page. The project's history has one line for all of them, with no run, log or command, so there is nothing to repeat. They were not tried.

## Expected failures

A bug that an outside script showed has a copy of that script in `test/known/testdata`, which runs as an expected failure. CI leaves the scripts out: several take minutes, gigabytes or loop devices, and would starve the lanes beside them. It checks only that the README lists each script's id. The other bugs with a test use `isolate.ExpectFailure` in their own packages.

**These open bugs have no expected failure.** Where an id's main case is fixed, it is the rest that has none.

- BCK1, BND12, CI15, CLI2, CON3, COR2, DIA1, DUR1, DUR2, FS1, GAP1, HIS2, KN15, KN27, KN35, KN39, KN55, KN64, KN65, KN66, KN69, KN71, KN73, LIM2, LIM4, LIM5, NP5, NZ2, ONC1, ONC5, ONC7, OPN2, OUT3, PUB3, PUB6, RE1, RES2, RES4, RES9, RG6, ROW1, RSV1, SJ2, STO1, TEA20, USR2, USR5, VAL4, VAL7, WEB1, WEB2, WEB3, WEB4, WEB5, WEB6, WEB7, WEB8, WEB9, WRI1, WRI2, WRI6.
- ADM102, ADM103, ADM105, ADM106, ADM107, ADM108, ADM109, ADM110, ADM111, ADM112, ADM113, ADM114, ADM115, ADM118, ADM119, ADM120, ADM121, ADM122, ADM123, ADM124, ADM125, ADM126, ADM127, ADM128, ADM129, ADM130, ADM131, ADM132, ADM133, ADM134, ADM135, ADM136, ADM137.
- The lines that have no id.

The scripts of FLO3 and S13 failed at fe104f07. Each held in one run at f3a77262, where S13's was just at its bar of 25 MiB, and FLO3's held once more at 67dd5959. No fix names FLO3, so it stays listed.
