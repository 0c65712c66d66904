# Review of the first redesigns after c1638c7

Model-reviewed, by a model that wrote none of the code or the arguments. It read each proposed limit against its page and the code, and each replaced fault test against c1638c7. What it ran is said below. All else was only read.

A limit needs two histories that no node can tell apart, or a sender that was told the truth. "It was not built" is neither.

## Not limits

| Bug | What is open | What could tell the histories apart |
| --- | --- | --- |
| [KN8](../bugs/kn8-batched-anew.md) | A deleted and erased document comes back if it is resent within its key window, once its claim has lost its room. | The marks of erased rows, kept for a key window. A claim that has room keeps just such a hash. With a recent id the same test passes. |
| [KN15](../bugs/kn15-pagerduty-alerts-stayed-open.md) | A node that no peer hears goes on reading the log. It then loses the log, pages, and is lost. The page stays open. | Nothing needs to: one resolve is right in every history. The design's page thought that this took two outages. It takes none, since the node sees the skip itself. |
| [KN32](../bugs/kn32-sequences-of-lost-log-nodes.md), third case | A log waits if a voter restarts while a dead one is replaced. | Its page gives two designs, and no argument against them. |
| [KN16](../bugs/kn16-most-of-a-blobs-copies.md), stripes | A stripe with too few whole fragments is read, but not rebuilt. Nothing is lost. | What can be read can be written again. |

The first two were shown by new tests. KN15's is expected to fail. KN8's passes since the marks of erased rows are kept, and a second one shows what is still open: a block that is removed unread. That fix was not reviewed.

[KN39](../bugs/kn39-a-starting-node-knew-no-targets.md)'s rest has no argument, and so is no limit by this rule. Nothing is sent if a rule's log is down together with all query nodes that read it, though an ingest node could keep the targets too. It is an outage that the manual admits.

Two more had none, and their author fixed them during this review: [BRK2](../bugs/brk2-rows-above-their-max.md)'s later sort keys, and [DIA1](../bugs/dia1-a-repeat-in-a-later-dialect.md). DIA1 leaves a 409, which is true and changes nothing, so that is a limit.

## Limits

| Bug | Ground | Reason |
| --- | --- | --- |
| ZAP4 | Told | rsyslog gets a reply that it logs. Its requests don't show which errorfile it has. |
| SK2 | Told | The 413 is true, and nothing is saved. |
| TD1 | Told | The 503 acknowledges nothing. The node can't know whether a larger one has saved the request. |
| KN19 | Told | The operator accepted the loss. `first` rises, `send` refuses, and `kafka` needs `--accept-gap`. A longer list would only move the bound. |
| UPG2 | Told | Its histories do not hold, since a node could read the saved types. The refusal sends nothing and names the flag. But it said that the column "was saved as" numbers, which is false in one history. The message now says only what `send` knows. |
| FS1 | Histories | Pasted lines and a second host's equal lines are the same file. The query that a wider token makes is only a better guess. An ingest token gets no warning that it was left out. |
| DRV8 | Histories | A cut line and an event are the bytes of one cut event. The text is saved. |
| PRB3 | Histories | A held repeat and a reload have the same bytes and interval. The repeat had no reply when the drop came, so either order is right. The 2 s are a choice. |
| ZAP6, SHP2 and KN8, without ids | Histories | A resent line and an equal new one are the same request. A node that remembered its own 503 would still miss a lost reply. |
| PRB1, HLD2, SND1, THR1 and NT1, without times | Histories | After the window, c1638c7's manual lets the same key, id and bytes be new. Refused tries in between settle nothing, since a sender may have given up. |
| KN8, erased and past the key window | Histories | By then no hash of a deleted event may be kept. |
| KN35 | Told | The batch gets 503 or `key_expired`. |
| KN3 | Histories | A file that was closed in mid-line is the same as a finished one. |
| KN4 | Both | A rotated copy and an equal report are the same. `send` says that it skipped the file. |
| FS2 | Both | One row of words is a header or an event only by its meaning. `send` says that it saved nothing. |
| CNX5 | Histories | The bytes are a valid CSV with a cell of several lines. |
| PRQ1 | Histories | The page omits the step that makes them equal: let the replaced file truly have the misread values. Then even the old decoder could not tell. |
| K3 | Histories | In each row of its table all disks and clocks agree, and one history is ordinary use. Where the line is drawn is a choice. |
| NA1 | Histories | The client speaks first, and in one history no node runs. |
| KN14 | Told | The reply counts what it left out, and the events stay. |
| OLD1, and KN16's logs | Histories | Every disk and client that answers is the same after a power cut and after a joint rollback. |
| KN16's blobs | Both | No disk has the bytes, and the query is refused. |
| BCK4, older tenants | Histories | The records are equal if the second owner of the id has written nothing. `recover` says to repeat drops. |
| REV1 | Told | Its sender never had a reply, and gets 409 with nothing changed. The histories cover only a delete that left no trace in the backup. With a trace the refusal is a choice, and the page now says so. |
| RG6 | Told | The spared event was concurrent with the delete, and the reply warns of it. |
| RP1 | Histories | A proxy that delivers a call again is seen by no node, and an Alertmanager has nothing to order calls by. |
| KN15, a held trigger | Histories | The same, once the last repeat has gone. |
| KN15, webhooks and Slack | Histories | A lost node may or may not have given a notice. Unlike a resolve, a needless end is a message that people read. |
| KN21 | Histories | Two clusters with one backup have one restore. |
| FXB3 | Histories | Version 2 kept no earlier definition, so the two states are equal. |
| KN32, first and second cases | Histories | Resuming would lose a committed record in one history of each pair. The 10 s are a choice. |
| KN32, fourth case | Histories | The same, though its second history needs disks that go back together. Only waiting is safe in both. |
| KN33 | Both | Two of three replicas are lost, which no promise covers, and callers are refused. The histories hold only for three voters. Growing to five would be a new feature. |
| KN46 | Both | A late revocation and an outage look the same, and the caller gets 503. The 16 s are a choice. |
| [Running time](../running-time.md) | Histories | They hold for a time when all machines were off. The 20 s that a tick may lose are slack in the design. Both reach only a token with a wrong date. |
| KN23, KN26 | Neither | They are missing features, and break no promise. A node could ask the provider, or keep a list of revoked certificates, so the pages' histories prove nothing. |

## Two changes that followed a failure

**The end of a notice that never came.** The judge was wrong to fail this after a cut of 80 s: the call timed out, so its node must end the notice. But the excuse was wider than its cause. It covered `webhook-out`, in which the log can be read and no notice is due. It covered the usual cut of 18 s, though such a node must wait a minute. And it began during the fault. So it could have hidden a false alarm in any default run. It now holds only for 30 s after a cut of over a minute has healed, and `TestOnlyALongCutExcusesTheEndOfANoticeThatNeverCame` pins that.

One run of an 80 s cut, at the lower load, had seven such ends, and the narrower excuse covered them all. **That run failed** `timely` by up to 3 s and `available` with 399 of 6,750 calls, and clients were served only 60 s after the healing. No answer was wrong. The machine's load average was 300 to 535, so the run says nothing certain of those limits, and it was not repeated. It needs cores of its own too:

```sh
go run ./test/check hosts --rate 300 --watch-rate 100 --ease 2 --faults cut-off --hold 80s
```

**The load of `check hosts`** went from 1,000 events a second to 300, with a quarter of the watched events and half of the requests. That is **not as strict**, and nothing shows yet that the first test was wrong. The machine was crowded, which may explain the timeouts. But they began only in the fourth minute, as they would if queries slowed with the data, or if faults left something behind. This must pass on cores of its own before the lower load stands:

```sh
go run ./test/check hosts --rate 1000
```

## Other replaced fault tests

Three had become looser, and are strict again. All three pass.

| Test | What had gone | Now |
| --- | --- | --- |
| `TestARequestForSeveralIndexesIsTooLargeAsAWhole` | Its costliest batch had become its longest too | Its last request has the first sizes. It fails if batches are ranked by length. |
| `TestAQueryDoesNotTimeOutBehindALongReplay` | Its timeout had gone from 2 s to 6 s | One node has 2 s again. |
| The judge of notices | See above | See above |

The rest are as strict, or follow the new contract.

| Tests | Verdict |
| --- | --- |
| Syslog daemons | The stories of connections went with the guess that they tested. Three cases of SHP1 that lost lines now expect them all. The tests of retries give a key or ids, as the contract now asks. A daemon's new request has a key of its own, so THR3's waiver can't reach it. Real daemons now run through lost replies and kills. |
| `send` and `kafka` | Stricter. ZAP5's file grows first, or `send` would write nothing, and the test fails if it meets no drop. SHP12's has 300 files for 60. |
| Marks | Timed documents replace timeless ones only where the contract keeps the key window. 409 became success or 503, as it says. SND1's test accepts a 429 and counts the copies, which is what the bug was about. KN35's builds a salvage's state from records, so no test takes marks through a real salvage. |
| Repeats of deletes | Stricter: most stories now demand the refusal and then an exact repeat. The removed ones needed `acknowledged`, which is 400. One seeded test draws other numbers, since version 2 is gone. |
| Given-up blocks | The contract replaces erasing rows by discarding blocks. Only virtual time tests their expiry. |
| Tokens after a rewind | Exact ends became ends that are never early and at most 40 s late after two rewinds. That is looser, and follows from counting by ticks. BCK3's ended token is still refused. |
| Logs that were given up, and damaged copies | Both asserted the bug before. They now assert more. |
| Erasure of labels | The contract ends unconfirmed alerts. The tests now check each change and its reason. |
| A dropped tenant's rule | Its changes must still go in 2 minutes, and its ends now stay for 2 h 10 min. That is RP1's fix. The 17 s of KN39 are kept in virtual time. |
| Peers on one connection | It tested the cause of HLF3. |
| FNL1, B9, KN38, RE1 and LED7 | Each was expected to fail, and now asserts more. LED7's has no room at all, and the helper's usual wait for its 5 s. |
| Cluster version 2 | Its tests went with it, since nothing runs below version 3. |
| Views | Only the names were compared. Each removed test has a successor, but for the two of the removed meter. |
| Expected failures that were removed as limits | Each limit is in the table above. |

## Two planted bugs that had moved

"A change is at times recorded twice" is caught, by 9 violations.

"A tenant takes over the id of one that was dropped" was **not caught** as a leak. As it had been moved, it reused a random id, whose purge had the new tenant dropped at once. The checker failed the run for refused tokens. It now plants c1638c7's bug again, with counted ids, and in its one run the checker passed, so the test still fails.

That bug leaks only if the next tenant comes before the purge. In one run at c1638c7 it was caught, by one read. So the test depends on chance, and did before.
The judge itself still works: a build that reuses one id and never purges it drew 188 violations of `tenants`.
The guest should come back right after its drop, or while the retention nodes are down. The test was not run again, and CI does not run this bug.

## Late changes

Model-reviewed, by another model that wrote none of these changes. It read them, and ran only in-process tests: no real disk, upgrade or load. Its own two fixes were not reviewed.

| Change | Verdict |
| --- | --- |
| Writing into the reserve | No loss was found. Both files are synced before a batch counts, and pages are zeroed durably before they or their segment's number are used again. The file appears only once c1638c7 refuses the folder. A sparse copy had a reserve without room: [RSV1](../bugs/rsv1-a-sparse-copy-had-no-reserve.md), fixed. |
| Shortening segments | No intact record is cut before its copy is durable. But a restart drops the damaged copies that are left: [CUT1](../bugs/cut1-a-shortened-segment-drops-damaged-copies.md), since fixed. |
| Partial answers without the home shard | Nothing was found. Each shard that may have events is read or named, and no new message is sent. The fault checker has not been run against them. |
| MRK1 | The fix missed a request's last slices, which doubled events: [MRK2](../bugs/mrk2-the-last-slices-were-not-sought.md), fixed. Its new section waits for version 4. |
| Erased marks, and DIA1 | Nothing was found. Their records, sections and questions wait for version 4. |
| KN15's `resolveAgain` | Nothing was found. It resolves only keys that the log can no longer use, and spares the open outage's. |

| Rewritten test | Verdict |
| --- | --- |
| Views that pay, a sliding panel, and backup's claims and sources | As strict, with more cases or real records. The "large" view is idle for 2 minutes and not an hour, which follows the new policy. The first two now call the policy alone. |
| Upkeep at the start of a minute | It tests the rule that replaced the meter. |
| `TestAQueryIsWokenOnlyByWhatItWaitsFor` | **Looser.** Its case "a repair gets on" became a test of `SameRepairs` alone, so this test no longer sees whether a waiting query is woken by it. |
| The two tests of the reserve at version 3 | The one that c1638c7 has is unchanged but for its version. At version 4, the tests in overflow_test.go give no room back at all. |
| `flipBits` | As strict: the log's largest file is still always hit. |
| The planted bug "a tenant takes over the id of one that was dropped" | It is c1638c7's bug, under the same faults. It was not run again, so it is **still not shown to be caught**. |
