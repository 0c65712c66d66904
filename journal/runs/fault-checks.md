# Checks under faults

Past runs, newest first, as they were reported then. [Testing](../../docs/internals/testing.md) has the checker as it is now, and [the latest check](check-of-coded-blobs.md) has its own page.
Each independent check was made by a model that wrote none of the code. Its scripts (`r`, `rig.py`, `rig_ops.py`, `aimed.py`) and reproductions are not in the repository, so those runs can't be repeated from it.

## The tenth independent check of 5 January 2027, on 8b5e6d6 to 57ad399

Every node was its own process. Up to four clusters shared 12 cores of a busy machine, all on tmpfs, so timings say little. The scripts are not in the repository.
**One new bug was found, and it lost acknowledged events.** It has been fixed since (9df9eba, 57ad399).

| | Rows | What |
| --- | --- | --- |
| [CQ1](../bugs/cq1-a-restore-was-dated-by-trailing-stamps.md) | 1 | After a restore, the repeat of a delete or a drop under a UUIDv7 from after the backup was not refused, and took batches that had been acknowledged since. It needed no race, and 68327a8 has it too |

| Run | Verdict |
| --- | --- |
| `r droprace restore` (new), 410010, 410015 and 410017, on 8b5e6d6: repeats of lost drops race first batches. `r afterrestore` (new), 1 to 3: one batch, then the repeat | All six **failed** (CQ1) |
| With the fix: `droprace restore`, 410015 and 410027; `afterrestore` on hosts, in one folder, and after two restores | Held |
| `r afterrestore planfirst 6` on 9df9eba: the old cluster answers the calls after `plan --from` | **Failed,** as CK2's known issue now says |
| After an accepted loss: `droprace loss`, 410011 and 410024; `afterrestore loss`, 4, 5 and 8, around power cuts | Held |
| `r refused` (new), 410012 and 410022: a node is paused with first tries of deletes and drops, their repeats get 429 or 400, and batches follow | Held: 144 calls |
| `r upgrade4` (new), from 68327a8 (410013, 410023) and f18f650 (410014): under load, with keyless deletes before and after, and then with pruned manifests put back | Held. No replica disagreed |
| On 8b5e6d6, seed 410001: `frontstop` (416 tries), `late`, `race`, `model`, `ship2`, `names`, `stale`, `members`, `chaos s3,tls`, `lossmisc`, `lossrace`, `multirestore`, `upgrade3` | All 24 held |
| On 57ad399: `rig.py --seed 410001 --duration 180` (21 faults, 1,671 answers), `ghost`, `latemanifest`, `backdrop delete,order`, `multirestore`, `lossmisc`, `frontstop` on `up`; `erasure`, `limits` and `revocation` of `rig_ops.py` | Held |
| Full log disks: B7 and four runs of its variant for CN2, three of those on 57ad399 | Held |
| 66 more reproductions on 57ad399, with all the rest of areas B, L, M and S | 65 held. S10 **failed:** it expects a bound of 1,024 pending deletes, and the default is 8,192. It used to stop short of either at the rate limit, whose refusals now take 2 s. With `pending_deletes` at 1,024, 16 senders got 1,032 in, where it allows 1,100 |
| `rig_ops.py keys`, twice | **Failed** its control both times: no key was refused as expired. All 815 resends got their first receipt, and the count was right |
| `r known` | **Failed** on RB1, a known issue |

- Two more runs gave no verdict, through mistakes in the scripts. The ninth check's 400s from a paused `up` did not come back in 160 tries, and are still not explained.
- **Not checked:** the 24 runs above on the last three commits, apart from the repeats named; `test/check`; the other 35 reproductions and 12 cases of `rig_ops.py`; real disks; a restore planned by a wrong clock; this round's fixes to SQL, alerts and `_bulk` requests that are too large; the other known issues; HTTP/2 through `host`, 300 processes, the web page and AWS itself.

## The ninth independent check of 5 January 2027, on 68327a8

68327a8 has the product code of 19acc7e. Every node was its own process. Up to about ten clusters shared 5 cores of a busy machine, on tmpfs but for `rig.py`, so timings say little. The scripts are not in the repository.
**One new bug was found, and it lost acknowledged events.** It has been fixed since (00a4386).

| | Rows | What |
| --- | --- | --- |
| [CP1](../bugs/cp1-a-paused-front-sends-an-old-try.md) | 1, 4, 12, 32 | If `host` was paused just after it had read a request, that try looked new when it woke. A delete or a drop without a key took batches that were acknowledged after its repeat, as did a keyed delete whose repeat got 404. A batch counted twice after the key window, and a late `PUT` of a member ended a later drain |

| Run | Verdict |
| --- | --- |
| `go run ./test/check --seed 305002 --also all --rate 1000 --ease 2 --doom log-majority-silent-or-lost` | Beside other clusters it was **cut off unjudged** after 15 minutes, with up to 2 minutes between faults. With the cores mostly to itself it passed: 906,843 events, 22,789 answers, 10 backups restored |
| `rig.py --seed 305001 --second 0 --hold 40,40 --faults bridged,one-service`; `--seed 305003 --duration 180` | Held: 17 faults, 4,940 answers. In the first, the majority's side waited for 8.5 s at most |
| `rig_ops.py`, all 16 cases, with the third check's two changes | Held. Without `--hurry`, erasure took 5.2 of its 10 minutes |
| The 65 reproductions of areas A, B, C, K, L, M and P, adapted as before | 64 held. B14 **failed,** since it restarted a killed node whose folder was still locked. It held when run again |
| `r late` (new), 305011 and 305013 to 305018: a first try is held by a paused or cut-off ingest node, `host` or `up`, repeated elsewhere, and undone by a later call. Batches, deletes, drops, settings, tenants, rules, dashboards and members; also with power cuts and wrong clocks | 6 of 633 tries **failed,** in 305014 and 305015, all behind `host` (CP1) |
| `r frontstop` (new), which aims at that | On `host`, 58 of 392 tries **failed** (CP1), with and without TLS. It held if `host` was paused before it read them, on ingest nodes, and in 1,520 tries on `up` |
| `r frontstop`, `late more 305015` and `late members 305014` on a build with CP1's fix | Held: 768 and 135 tries |
| `r stale`, 305020 and 305021: a log node starts on a stale copy of a peer's folder while the third is away | Held: 12 rounds, 5,046 answers |
| New: `r scan 305030` (row 90), `passes 305031` (77, 91), `manager 305032` (110 with a fake Alertmanager, 128, and 115's names), `front400` (46) | Held |
| `r race stutter`, `model`, `clocks`, `members`, `chaos s3,tls`, `lossmisc five,power,runbook` and `ship2`, with seeds from 305050 | Held |
| `r known` (new), `ghost`, `drops delete,all 305057` | **Failed,** as the known issues said: RB1, SV2 and SX2; CN1; CK2's refusal. On the build with CP1's fix, which has their fixes too, SV2, SX2 and CN1 no longer show |

- Six more runs gave no verdict, or a false one, through mistakes in the scripts.
- **Not explained:** in three early runs of `frontstop`, 31 first tries that a paused `up` held got 400. Their bodies were not kept, and aimed runs did not bring it back.
- **Not checked:** anything else on code after 68327a8, CP1 over HTTP/2, the other 37 reproductions, the other known issues, SQL against PostgreSQL, memory under the worst inputs, 300 processes, the web page and AWS itself.

## The eighth independent check of 5 January 2027, on 21a35d8 to 19acc7e

19acc7e has the last change to the product that was checked. Every node was its own process. Up to about ten clusters shared 8 cores beside a run of CI, all on tmpfs, so timings say little. The scripts are not in the repository.
Within the failure model no event was lost or counted twice, and on 19acc7e no answer was wrong. **Two promises were found broken.** Both were open at 19acc7e.

| | Rows | What |
| --- | --- | --- |
| CN1 | 119, 142 | If S3 carries out a try of a manifest's `PUT` after that backup was pruned, the backup is there again, and can't be restored. Runs whose `--keep` covers it finish their own backup, but exit 1 and prune nothing. Later backups restore |
| CN2 | 38, 43, 48 | Log disks of 22 to 24 MiB fill with deletes while the retention worker is away. About one time in seven, its return leaves a majority with no byte free and a new log file half written, and writes and drops hang. Larger disks ended that within 20 s, three times of three |

| Run | Commit | Verdict |
| --- | --- | --- |
| `go run ./test/check --seed 204001 --also all --rate 1000 --ease 2 --doom log-majority-silent-or-lost` | 19acc7e | Passed: 890,444 events, 23,191 answers, 10 backups restored |
| `rig.py --seed 204002 --duration 180` | 19acc7e | Held: 17 faults, 2,029 answers |
| All 102 reproductions, adapted as before | 21a35d8 | 100 held. **B7 failed** (CN2). M2 showed nothing: after an accepted loss its new delete was refused, since its key is no UUIDv7. With one it holds, on 6a0907e |
| The 37 of areas E, Q, S and X, and that M2 | 19acc7e | All held |
| B7 again, 8 times as it is and 48 on disks of 22 to 28 MiB | 6db24d8, f18f650 | The 8 held. Of the others 4 of 24 **failed** on 6db24d8, where 2 more never filled their disks, and 3 of 24 on f18f650 (CN2) |
| `r export`, `nodelete`, `door`, `quota`, `held`, `latestate` | 21a35d8, 19acc7e | Held (CM2 to CM4, CM6, CM7) |
| `r short`, `fieldleak`, `orphan made 2`; `latebackup`, `fieldroom` | 21a35d8; 6a0907e | Held (CM1, CM2, CM5, CM8). The orphan was erased in 450 s of 600. `fieldroom` held on 19acc7e too |
| `r flakyback x 1`; `r ghost` (new), which forces what that met | 6a0907e; 6db24d8, 19acc7e | **Failed** (CN1) |
| `r ship calm 203032`, `ship x 203031`, and `ship2` (new) with seeds 204021, 204024 and 204054 | 21a35d8, 6a0907e, 19acc7e | Held. `ship2` records every try. Each item that was refused and then found saved was in a request that had saved nothing, and had a later try; for 14 that try's reply was lost. That is row 143's recorded cost, and fits what the seventh check could not explain |
| `r race` (new), 204020, 204023, 204041 and 204052: batches, deletes, drops and `PUT`s at once, as racing tries, under pauses, faults or changing quotas | 21a35d8, a55ed61, 19acc7e | Held: 6,276 batches, 457 deletes, 364 drops |
| `r lossrace` (new), 204035, 204037 and 204053: racing repeats of lost drops and deletes, against new batches | 6a0907e, 6db24d8, 19acc7e | Held |
| `r viewdrop` (new), 204022 and 204057: views across expiry, narrowing, a drop and a namesake, on paused nodes | 21a35d8, 19acc7e | Held: 272 drops. It holds on f18f650 too, so it does not reach SN1 |
| `r names` (new), eight runs: statements and exports that race a field's first batch, or a drop | 6a0907e to 19acc7e | Held. As controls, two more **failed,** as they should: 130 wrong answers on 21a35d8 (ST1), and 126 on 6a0907e (SW1, SW2) |
| `r drops five`, `backonce`, `losserase`, `nk3 both,wipe,confirm`, `backdrop lag,calm,wide,order`, `upgrade3`, `revoke`, `chaos s3,tls`, `model` twice | 21a35d8, 6a0907e, 19acc7e | Held |
| `r loss five,interrupt,old 204006`, `drops delete,all 204032`, `lossmisc five,backup 204013`, `multirestore x` 204010 and 204042 | 21a35d8, 6a0907e, a55ed61 | **All five failed** with 422 `key_expired`, the recorded cost of CK2 and CK5: they don't send lost calls again in the runbook's order |
| By the runbook: `backdrop lag,calm,delete`, `lossmisc five,power`, `lossmisc five,backup`, `multirestore` | 21a35d8, 6db24d8, 8b4c61a | Held |

- **A cost of CK2.** For an hour after an accepted loss a *new* delete can be refused if its key is no UUIDv7, as M2's was. [The list of promises](../../docs/promise-list.md#where-a-fix-has-cost-a-promise) now names it under rows 22 and 74, and [the runbook](../../docs/operations/recovery.md#sending-lost-calls-again) says so too.
- **Not checked:** the other 64 reproductions on 19acc7e, a real disk, 300 processes, `rig_ops.py`, the web page, an Alertmanager and AWS itself. The README's known issues were not aimed at, nor were the fixes of SQL's rounding, of memory and overload, or of full lists of fields.
  The races are random, and were not shown to reach SL1, SL2, SS1, SS2 or SV1.

## The seventh independent check of 5 January 2027, from f18f650 on

Every node was its own process. Up to seven clusters shared 8 cores of a busy machine, so timings say little. The checker and `rig.py` had real fsyncs, and the scripts' hosts had ext4 on tmpfs.
The scripts are not in the repository. S3 was versitygw, behind a proxy that refused, cut short, spoiled and held up requests. No event was lost or counted twice, and no query was answered wrongly, within the failure model.
**Eight promises were found broken,** all on f18f650. [The index of bugs](../bugs/README.md) has what became of each.

| | Rows | What | Run again |
| --- | --- | --- | --- |
| CM1 | 83, 141 | In S3, a backup's block that was cut short is trusted. Later runs succeed, and none can be restored | Holds on 5d21787 and 21a35d8 |
| CM2 | 83, 142 | A backup removes a name and puts it again. If a try of the removal lands late, the finished backup can't be restored | Holds on 5d21787 and 19acc7e. A late `PUT` of a manifest is CN1 |
| CM3 | 114, 143 | A bulk request's repeat saves items that were refused for `field_names`, even into a dataset that was dropped since | Holds on 19acc7e. On dd75f67 it still showed for an index that had never been a dataset, in four of five random runs |
| CM4 | 123 | Over HTTP/1.0, an export whose node dies ends like a whole one | Holds on 19acc7e |
| CM5 | 76, 124 | A dropped dataset's field names stay in shards that it had left, and fill `field_bytes` | Holds on dd75f67 and 19acc7e |
| CM6 | 56, 137 | While S3 refuses only deletes, nothing is erased and `status` succeeds | Holds on 19acc7e |
| CM7 | 81 | A rule can call the port of `host --listen` | Holds on 19acc7e |
| CM8 | 75 | Without `--hurry`, a deleted event's copy in an orphaned upload outlasts an `erase_within` of 10 minutes. It was still there when the run ended, after 21 | Holds on 21a35d8: erased in 450 s. Its known remainder was not aimed at |

| Run | Commit | Verdict |
| --- | --- | --- |
| `go run ./test/check --seed 203001 --also all --rate 1000 --ease 2 --doom log-majority-silent-or-lost` | f18f650 | Passed: 833,615 events, 22,623 answers |
| The same with `--seed 203003` | 5d21787 | Passed: 900,187 events, 23,452 answers |
| `rig.py`, seed 203002 with power losses, and 203004 with any fault | f18f650, 2f5e71e | Held: 18 and 17 faults |
| `vouch five,old 202016`, which the sixth check cut off | f18f650 | Held: 7,410 answers |
| Faults of nodes and of S3 together, mostly with TLS, under shippers, cursors, `COPY`, joins, exports read back, usage, `send` and backups to S3 | f18f650, 4d2d6ea, dd75f67 | Two of five **failed** (CM2). The last, a repeat of one of those, held |
| S3 hides or denies everything for 20 s at a time | f18f650 | Answers held. **Failed:** CM6. `status` also succeeded while S3 listed objects and said 404 to each read |
| A fault at each step of a backup; power cuts and a full disk under backups; a restore beside the original, in its bucket | f18f650, 4d2d6ea | Held |
| 63 values deleted, expired or dropped under faults, and searched for on all disks | f18f650 | Held under `--hurry`, on blob nodes and on S3. Without it they took 21 minutes (CM8) |
| Uploads held across deletes and drops; bulk requests at changing quotas; datasets with one owner each, against a model; cancelling, expiring tokens, alerts' `for`, swapped folders, new certificates, a join, an upgrade from f18f650 | f18f650 to dd75f67 | Held, but for CM3 to CM5 and CM7 |
| Calls sent again after an accepted loss or a restore | 4d2d6ea, 5d21787 | In their old order or beside new batches, four runs **failed** with 422 `key_expired`, which is the recorded cost of CK2 and CK5. By the runbook, both runs held |

- **Unexplained.** Once, on dd75f67, a bulk item for a dataset that existed was twice told 422 for `value_bytes`, and was then found saved, once. The limit was changing, and tries without a reply were not recorded.
  A request that saved nothing is judged anew, which would explain it. Four more runs, without faults, did not show it. The eighth check reproduced that explanation.
- **Runs that failed or showed nothing through a mistake in a script:** 13, which the table leaves out.
- **Not checked:** SQL against PostgreSQL, the web page, an Alertmanager, hostile tenants and memory, wrong clocks beyond the checker's, 300 processes, the 102 reproductions, AWS itself, and anything after dd75f67.

## Full-size runs from f18f650 on

These were by a developer, on 5 January 2027, on 8 cores and tmpfs of a machine whose other cores were busy. The commands were not changed:

    SHARDLOG_FULL=1 go test ./test/scenario -parallel 1 -run 'TestCompactionRacingRetention|TestTakeoverAgainstTrimming|TestSplitAnswers'
    check run --seed 106001 --nodes 15,15,20,220,25,5 --shards 1024 --duration 5m --faults kill,pause,empty-disk,old-disk,kill-all

| Run | Commit | Verdict |
| --- | --- | --- |
| The scenarios | f18f650 | Passed: 3,073 collisions, answers from 8,192 shards, and 2,002,042 batches. The node that took over started its replay again once, which the test allows |
| | 4181fbc | Passed: 1,575 collisions, answers from 8,192 shards, and 2,001,971 batches. The replay was started again once here too; why was not traced |
| 300 processes | f18f650 | **Failed** `fresh` and `valid-run`, four times each: 23% of reads and 21% of changes of settings succeeded. Of tries to write, 46% succeeded and 37% timed out. All 13,755 answers were exact, and `tokens` held. Compilers and profiling shared the cores at times |
| | f129575 with windows on starved nodes too, and wide changes left to their first node | **Failed** `recovers` after `kill-all`. Stopped early in its audit, unjudged. 10% of tries to write succeeded. [Left out](../bugs/k9-collapse-of-a-starved-fleet.md#tried-and-left-out) |
| | f129575 with no windows on starved nodes, the same for wide changes, and wide deletes paced | None. Stopped after 4 minutes, since as many writes timed out. The last two were left out |
| | 6e46087 with the windows, and the fixes of ND5 and NV5, as they were kept | **Failed** `recovers`: 2 minutes after `empty-disk` a node did not answer the checker in time, so `old-disk` and `pause` were not reached. Failed `valid-run` six times: 21% of reads and 18% of writes succeeded. All 8,643 answers were exact. No window refused a batch. Builds and tests shared the cores for most of the run |
| | f18f650 and then that build, for 68 s each with the cores to themselves | None; stopped early. In 35 s they saved 1,928 and 2,286 batches, and 2,187 and 1,467 tries timed out. The first run above had 2,429 and 1,112 |

## The sixth independent check of 5 January 2027, on 4a696df and 4de4e76

4de4e76 has the last change to the product. Every node was its own process. Two clusters at a time shared 8 cores, beside a run of CI. No cluster had real fsyncs, so timings say little.
No promise was found broken beyond the known issues and recorded costs. From 4a696df to 4de4e76 the product changed only in a rule's grouping keys and in puts to S3.

| Command | Commit | Cores, data | Verdict |
| --- | --- | --- | --- |
| `go run ./test/check --seed 202001 --also all --rate 1000 --ease 2 --doom log-majority-silent-or-lost` | 4a696df | 8 shared, tmpfs | Passed: 790,922 events, 21,855 answers, 10 backups restored. While reads failed on every blob node, one backup failed with "block has gone", as documented for an evicted pin |
| `r control_down x 202002` | 4a696df | 8 shared, tmpfs | Held: 3,083 answers |
| `r upgrade x 202003`, from c1f1f1e | 4a696df | 8 shared, tmpfs | Held: 2,108 answers |
| `r backonce x 202004` | 4a696df | 8 shared, tmpfs | Held (CK6) |
| `r drops five 202005` | 4a696df | 8 shared, tmpfs | Held (CK1, CK2) |
| `r backdrop lag,calm,wide,order 202006` | 4a696df | 8 shared, tmpfs | Held, in the 7 of 8 backups that finished over the lossy link. The other failed with "block has gone" (under `--hurry` a pin is evicted after 3 s) |
| `r revoke x 202007` (new) | 4a696df | 8 shared, tmpfs | Held (RQ1). An ingest and a query node were paused across five revocations and a tenant's drop: none of 4,989 tries was accepted, and new tokens were good at once. 2,398 answers |
| The same, as a control | c1f1f1e | 8 shared, tmpfs | **Failed,** as it should: revoked tokens wrote and read |
| `r lossmisc five,backup 202008` | 4a696df | 8 shared, tmpfs | Held (CK4, CK8) |
| `r losserase x 202009` | 4a696df | 8 shared, tmpfs | Held (CK7) |
| `r nk3 both,wipe,confirm 202010` | 4a696df | 8 shared, tmpfs | Held (CK3) |
| `r drops x 202011` | 4a696df | 8 shared, tmpfs | Held (CK2) |
| `r drops delete,all 202012` | 4a696df | 8 shared, tmpfs | **Failed.** In 1 of 24 datasets the repeat of a lost delete is 422 `key_expired`, so its events stay. That is CK2's recorded cost to rows 22 and 74; the script does not take the runbook's way out |
| `r backdrop lag,calm,delete 202013` | 4a696df | 8 shared, tmpfs | Held (CK5, by a restore) |
| `r backdrop lag,calm,wide 202014` | 4a696df | 8 shared, tmpfs | Held (CK5, by a restore, with repeats in the old order) |
| `rig.py --seed 202015 --duration 120` | 4a696df | 8 shared, tmpfs | Held: 11 faults, 1,291 answers |
| `rig_ops.py status` | 4a696df | 8 shared, tmpfs | Held |
| `r vouch five,old 202016` | 4a696df | 8 shared, tmpfs | **No verdict:** cut off at 300 s, before its record was judged. All three recoveries had ended with a whole cluster. Some deletes that had never been acknowledged got 422 `key_expired` after a recovery, as the runbook warns |
| `go run ./test/check --seed 202019 --also all --rate 1000 --ease 2 --doom log-majority-silent-or-lost --duration 0s --hold 2s` | 4de4e76 | 8 shared, tmpfs | Passed: 610,043 events, 17,888 answers, 10 backups restored |
| `r upgrade x 202020`, from c1f1f1e | 4de4e76 | 8 shared, tmpfs | Held: 1,599 answers |
| `r multirestore x 202017` | 4de4e76 | 8 shared, tmpfs | Held: 851 answers, 71 batches given up and resent |
| `r loss five,interrupt 202018` | 4de4e76 | 8 shared, tmpfs | Held: 1,473 answers. No batch was given up |
| `go test -count 20 -run NeighboursAreDeleted ./test/s3`, twice | 4de4e76 | 8 shared, tmpfs and disk | Passed (RU2) |
| 63 of the 102 reproductions, adapted as before | 4de4e76 | 8 shared, tmpfs | All held |

**Not run:**

- 39 reproductions, for lack of time; the shortest were run first: A3 A6 A17 A19 B2 B5 B7 B8 B11 B14 C2 C3 C4 C5 E1 E10 E13 K1 L4 L6 L7 L10 L13 M3 M5 M7 P2 P5 Q0 Q1 Q3 Q5 Q7 S12 S13 S14 X0 X3.
- The aimed cases `clocks`, `members`, `hostloss`, `pledge`, `misc`, `halfway` and `backtenants`, and other variants of those above. `lossmisc five,power`, which once showed CK5, still open.
- The rest of `rig_ops.py`. A cluster on a real disk, with TLS or on S3, or of 300 processes. No comparison with PostgreSQL.
- The fixes RP1, RP2, RR1, RV1, RV2 and RS1 were not aimed at from outside.

## Repeats and long runs of 5 January 2027

| What | Commit | Verdict |
| --- | --- | --- |
| `TestSeedsWithChangingMembers`, `TestSeedsWithAcceptedLosses` and `TestSeedsWithAnOperator`: 100,000 new seeds each, from 120, 121 and 122 million | c0a8984, which has the last change to the log | All passed |
| `TestAPI` on busy cores, 50 times plain and 50 under `-race` | 6d1abe8; fdf1aca for the last 20 | All passed. One more was cut off to free the machine |
| `TestAFullDiskIsFreedWithNoOtherHelp` on busy cores, 25 times plain and 6 under `-race` | 6d1abe8 | All passed. Three more under `-race` were cut off to free the machine |
| E1's reproduction, ten times | fdf1aca | All held. Ten earlier runs were cut off too soon to have a verdict |
| The README's two commands, as an ordinary user in a fresh clone | 4de4e76 | Both worked |
| `.ci/run` | b4d27c7, d703e8a, 5736e5d | **Each failed:** by RU1, by a planted bug whose pattern RQ1's fix had changed, and by RU2 |
| The tests under `-race`, on an overloaded machine | f7e2364 | **One failed** (ND5) |

## The fifth independent check of 5 January 2027, from c1f1f1e on

A model that wrote none of the code ran it from the documents, and aimed at recovery and backups. **It found eight broken promises,** each of which has a page in [the journal](../bugs/README.md). CK8 was fixed after it ended.

| | Rows | What | On f12d92f |
| --- | --- | --- | --- |
| CK1 | 23, 131 | After `--accept-loss` a shard that lost a drop keeps its events; the repeat says 200 | Holds |
| CK2 | 1, 131 | The repeat of a lost drop or delete takes later batches that survived; their repeats say duplicate | Holds for drops. Deletes may get 422 |
| CK3 | 38 | Control log put back behind a recovery: all batches refused, with advice that can't be followed | Holds with `--confirm-members` |
| CK4 | 119 | The next backup prunes the only copy of given-up events | Holds |
| CK5 | 20, 131 | A resent batch lands above a surviving delete or drop | Open; the runbook has a new order |
| CK6 | 23, 118 | A drop during a backup is half restored for good | Holds |
| CK7 | 1, 24 | A lost lengthening of retention expires events from before the loss | Holds |
| CK8 | 22, 74 | New with CK2's fix: a delete's repeat is 422 in datasets with no later event | Open |
| NJ2's cost | 133 | Beside a dead log node, an empty or old disk waits for `--vouch` | Seen on ae3e8b6 |

`r CASE VARIANT SEED` is a script that is not in the repository. Each node is a process, and each host has its own network and ext4 disk. Up to six clusters shared six cores, so timings say little, and only the two runs of the checker had real fsyncs.
Runs that count answers had keyed batches, OTLP, bulk, Loki, deletes, repeats and repartitioning, read by queries, the PostgreSQL port, exports (by their number of rows only) and webhooks. Their judge got six falsified records in every run, and caught them in all but one.
Around an accepted loss it excuses batches and deletes that had a failed try, and CK5. The other cases compare with fixed values.

| Command | Commit | Cores, data | Verdict |
| --- | --- | --- | --- |
| `go run ./test/check --seed 201001 --also all --rate 1000 --ease 2 --doom log-majority-silent-or-lost` | c1f1f1e | 6 shared, disk | Passed: 635,404 events, 17,627 answers |
| The same with `--seed 201002` | ae3e8b6 | 6 shared, disk | Passed: 785,883 events, 21,482 answers |
| `rig.py --seed 201003 --duration 240` | ae3e8b6 | 6 shared, tmpfs | Held: 25 faults, 2,684 answers |
| The 102 reproductions (14 adapted) | c60c11f | 6, tmpfs | No verdict: started wrongly twice (a flag, a variable) |
| The same, seven at a time | 8a315d3 | 6, tmpfs | All held |
| `r loss x 201002` | c1f1f1e | 6 shared, tmpfs | Held: 2,029 answers, 35 batches given up and resent |
| `r look x 1` | c1f1f1e | 6 shared, tmpfs | Held. Only prints the placement |
| `r loss far,sleep,old 201003` | c1f1f1e | 6 shared, tmpfs | Held: 2,596 answers, 43 batches given up and resent |
| `r drops five 201010` | c1f1f1e | 6 shared, tmpfs | **Failed**. CK1, CK2 |
| `r loss five 201004` | c1f1f1e | 6 shared, tmpfs | Held: 2,109 answers, 12 batches given up and resent |
| `r drops x 201012` | c1f1f1e | 6 shared, tmpfs | **Failed**. CK2 |
| `r drops five,delete 201011` | c1f1f1e | 6 shared, tmpfs | Held. Shows nothing: no dataset was changed by the loss |
| `r loss five,far,sleep 201005` | c1f1f1e | 6 shared, tmpfs | Held: 2,461 answers, 0 batches given up and resent |
| `r nk3 member 1` | c1f1f1e | 6 shared, tmpfs | Held. Did not reach the refusals |
| `r loss five,interrupt,twice 201006` | c1f1f1e | 6 shared, tmpfs | Held: 2,767 answers, 23 batches given up and resent |
| `r loss r5,far,power 201007` | c1f1f1e | 6 shared, tmpfs | Held: 1,856 answers, 18 batches given up and resent |
| `r nk3 both,wipe 1` | c1f1f1e | 6 shared, tmpfs | **Failed**. CK3. Adding a blob node and forcing it out does cure it |
| `r loss far,power,power2,old 201008` | c1f1f1e | 6 shared, tmpfs | Held: 2,330 answers, 18 batches given up and resent |
| `r drops delete,all 201012` | c1f1f1e | 6 shared, tmpfs | **Failed**. CK2 |
| `r lossmisc five,backup 201010` | c1f1f1e | 6 shared, tmpfs | **Failed**. CK4, CK5 |
| `r loss five,cutq,twice,plain 201009` | c1f1f1e | 6 shared, tmpfs | Held: 3,067 answers, 2 batches given up and resent |
| `r backdrop x 201020` | c1f1f1e | 6 shared, tmpfs | Held. Not known whether a drop fell between two shards |
| `r backdrop lag,calm,wide 201021` | c1f1f1e | 6 shared, tmpfs | **Failed**. CK6 |
| `r vouch x 201032` | c1f1f1e | 6 shared, tmpfs | Held: 2,668 answers, 0 batches given up and resent |
| `r clocks x 201030` | c1f1f1e | 6 shared, tmpfs | Held: 3,509 answers, 0 batches given up and resent |
| `r backonce x 1` | c1f1f1e | 6 shared, tmpfs | **Failed**. CK6: 13 of 60 datasets |
| `r members x 201031` | c1f1f1e | 6 shared, tmpfs | Held: 4,273 answers, 0 batches given up and resent |
| `r backtenants x 1` | c1f1f1e | 6 shared, tmpfs | Held |
| `r backdrop lag,calm,nodrop 201022` | c1f1f1e | 6 shared, tmpfs | Held |
| `r backdrop lag,calm,delete 201023` | c1f1f1e | 6 shared, tmpfs | **Failed**. CK5, by a restore |
| `r clocks r5 201033` | c1f1f1e | 6 shared, tmpfs | Held: 4,355 answers, 0 batches given up and resent |
| `r vouch r5,old 201035` | c1f1f1e | 6 shared, tmpfs | Held: 2,531 answers, 0 batches given up and resent |
| `r members r5 201034` | c1f1f1e | 6 shared, tmpfs | Held: 4,795 answers, 0 batches given up and resent |
| `r hostloss x 201040` | c1f1f1e | 6 shared, tmpfs | Held: 1,712 answers, 0 batches given up and resent |
| `r hostloss behind,old 201041` | c1f1f1e | 6 shared, tmpfs | Held: 1,607 answers, 7 batches given up and resent |
| `r lossmisc power 201013` | c1f1f1e | 6 shared, tmpfs | Held |
| `r vouch r5 201037` | c1f1f1e | 6 shared, tmpfs | Held: 2,267 answers, 0 batches given up and resent |
| `r lossmisc five,power 201010` | c1f1f1e | 6 shared, tmpfs | **Failed**. CK5 |
| `r drops five,delete 201010` | c1f1f1e | 6 shared, tmpfs | Held |
| `r vouch five,old 201036` | c1f1f1e | 6 shared, tmpfs | **Failed**: 7,164 answers, 0 batches given up and resent. Only its control: the judge missed one of six falsified records (which was not logged). Count it as unsure |
| `r multirestore x 201051` | c1f1f1e | 6 shared, tmpfs | Held: 921 answers, 85 batches given up and resent |
| `r losserase five,far 201010` | c1f1f1e | 6 shared, tmpfs | Held |
| `r losserase x 201014` | c1f1f1e | 6 shared, tmpfs | **Failed**. CK7 |
| `r losserase five 201010` | c1f1f1e | 6 shared, tmpfs | Held |
| `r misc x 201050` | c1f1f1e | 6 shared, tmpfs | Held |
| `r control_down x 201052` | c1f1f1e | 6 shared, tmpfs | Held: 3,461 answers, 0 batches given up and resent |
| `r pledge x 201060` | ae3e8b6 | 6 shared, tmpfs | Held: 4,940 answers, 0 batches given up and resent. But row 133 is broken: an empty or pre-pledge disk waits for --vouch |
| `r vouch five,old 201036` | ae3e8b6 | 6 shared, tmpfs | Held: 3,906 answers, 1 batches given up and resent |
| `r pledge paused 201061` | ae3e8b6 | 6 shared, tmpfs | Held: 5,197 answers, 0 batches given up and resent. Likewise waits |
| `r lossmisc five,backup 201010` | ae3e8b6 | 6 shared, tmpfs | **Failed**. CK5; CK4 holds |
| `r upgrade x 201062` | ae3e8b6 | 6 shared, tmpfs | Held: 2,400 answers, 0 batches given up and resent |
| `r halfway x 201010` | ae3e8b6 | 6 shared, tmpfs | Held: 1,883 answers, 20 batches given up and resent |
| `r backonce x 1` | f12d92f | 6 shared, tmpfs | Held |
| `r losserase x 201014` | f12d92f | 6 shared, tmpfs | Held |
| `r loss five,interrupt 201070` | f12d92f | 6 shared, tmpfs | Held: 1,586 answers, 0 batches given up and resent |
| `r backdrop lag,calm,wide 201021` | f12d92f | 6 shared, tmpfs | **Failed**. CK5: repeats in the old order, which the runbook now forbids, keep dropped events silently |
| `r lossmisc five,backup 201010` | f12d92f | 6 shared, tmpfs | **Failed**. CK8, CK5 |
| `r drops five 201010` | f12d92f | 6 shared, tmpfs | Held |
| `r drops x 201012` | f12d92f | 6 shared, tmpfs | Held |
| `r drops delete,all 201012` | f12d92f | 6 shared, tmpfs | **Failed**. In 2 of 24 the repeat is 422 key_expired, as now documented; the script does not take the way out |
| `r nk3 both,wipe 1` | f12d92f | 6 shared, tmpfs | **Failed**. Cut off at 150 s. The script was stale: it tried --accept-loss, not --confirm-members |
| `r backdrop lag,calm,wide,order 201021` | f12d92f | 6 shared, tmpfs | Held |
| `r nk3 both,wipe,confirm 1` | f12d92f | 6 shared, tmpfs | Held |

**Not checked.** Neither aimed at nor, as far as the documents say, reached by the checker: 19, 41, 51, 58, 59, 62, 65 to 69, 71, 73, 76, 81, 84, 87, 90, 92, 94 to 96, 98, 99, 101, 103 to 107, 109, 111, 116, 117, 120, 123 to 125, 127, 132, 134, 135, 139, 140
(some are touched by the 102 reproductions). The new SQL changes were not compared with PostgreSQL. No TLS, S3, 300 processes or `rig_ops.py`. Shippers' datasets had no deletes.
On f12d92f only the rows above ran: neither the checker nor the 102 reproductions.

## The fourth independent check of 5 January 2027, on df25c77

**No promise was broken in these runs,** which were not aimed at the [known issues](../../README.md#known-issues). The scripts named are not in the repository.

| Command | Commit | Cores, data | Verdict |
| --- | --- | --- | --- |
| `go run ./test/check --seed 107002 --also all --doom log-majority-silent-or-lost` | df25c77 | 8, disk | Passed: 1,802,011 events, 31,235 answers, 10 backups restored. `kill-all` again overlapped `full-disk`, which was now seen to take effect (NP16) |
| `go run ./test/check --seed 52021 --duration 8m --doom logs-lost` | df25c77 | 4, tmpfs | Passed: 2,741,717 events, 50,355 answers, 84% of reads served |
| `go run ./test/check --seed 52022 --duration 8m --nodes 5,5,3,4,2,2 --key-window 60s --memory 128MiB --doom blobs-damaged` | df25c77 | 4, tmpfs | Passed: 2,770,669 events, 49,829 answers, 85% of reads served |
| All 102 black-box reproductions, with the 14 adapted, six at a time | df25c77 | 10, tmpfs | All held |
| `rig.py --seed 108001` | df25c77 | 6 (shared), tmpfs | Held: 32 faults, 2,910 answers |
| `aimed.py paused stays 1` | df25c77 | 6 (shared), tmpfs | Held: 6,890 answers. Whole 2.1 s after service was back (NP12) |
| `aimed.py forced x 1` | df25c77 | 6 (shared), tmpfs | Held: 7,985 answers |
| `aimed.py full hurry 1` | df25c77 | 6 (shared), tmpfs | Held. 60 further batches were saved 5 s after a drop, and 4 s after shorter retention |
| `aimed.py race hurry 1`: batches, deletes, drops and repartitioning race on four datasets, one with drops that have no key. Clients repeat on another node while ingest nodes are paused for 0.3 to 8 s, or killed | df25c77 | 6 (shared), tmpfs | Held: 1,914 batches, 184 deletes, 68 drops, 25 pauses, 3,477 answers. Its judge caught all three falsified records that it was given as controls |
| `aimed.py race plain 2`: the same without `--hurry` | df25c77 | 6 (shared), tmpfs | Held: 2,058 batches, 214 deletes, 90 drops, 24 pauses, 3,679 answers. The same controls were caught |
| `aimed.py stale 0 3` | df25c77 | 8 (shared), tmpfs | Held: 6 rounds, 6,908 answers |
| `aimed.py host three 3` | df25c77 | 8 (shared), tmpfs | Held: 5,638 answers. Serving within 5.4 s |

Each ran once, and none was cut off. Shared cores ran two clusters at a time. Only the first run had real fsyncs. `race` has one dropper for each dataset, so it does not aim at what remains of NQ2.
Not run: K8, K9, `rig_ops.py` (NP14, NP15), and bugs that have only Go tests or written steps.

## The third independent check of 5 January 2027

Two models that wrote none of the product's code ran it, while the day's last bugs were being fixed. **No run that was judged lost, doubled or brought back an event, or gave a wrong answer.**
It found NP12 and NP14 to NP16, and showed that K8 and K9 are still open. The scripts that it names are not in the repository.

### The checker, and the known bugs

| Command | Commit | Cores, data | Verdict |
| --- | --- | --- | --- |
| `go run ./test/check --seed 52021 --duration 8m --doom logs-lost` | 247c09f | 4, disk | Passed: 2,749,146 events, 50,250 answers, 84% of reads served |
| `go run ./test/check --seed 52022 --duration 8m --nodes 5,5,3,4,2,2 --key-window 60s --memory 128MiB --doom blobs-damaged` | 247c09f | 4, tmpfs | Passed: 2,850,741 events, 52,033 answers, 86% of reads served |
| `go test -race -count=1 -v -run 'TestPromises$' ./test/check` | 247c09f | 4, disk (shared with the next run) | **Failed `fresh`,** 3 times (K8). 41% of reads served. All 6,835 answers exact |
| The same | 247c09f | 4, disk (shared with the last run) | **Failed `fresh`,** once (K8). 42% of reads served. All 5,949 answers exact |
| The same, with its query nodes profiled for 15 s | 247c09f | 4, disk | Passed. 50% of reads served, 5,586 answers |
| `go run ./test/check --seed 107001 --also all` | ecaa77f | 8, disk | Passed: 1,771,645 events, 30,413 answers, 10 backups restored |
| All 102 black-box reproductions of the bugs known at bc6673b, unchanged | ecaa77f | 8, tmpfs | 98 held. **A18 failed; B7, X1 and X2 were unsure.** All four are stale: `node vouch` is gone, and B7's conditions pass a new quota. Ten more that vouch held without vouching, which shows nothing |
| The 13 that vouch, adapted to `recover`, and to be unsure if the cluster goes on refusing | 247c09f | 4, tmpfs | 12 held. **M2 was unsure:** it did not repeat a batch that got 503 just after the recovery |
| M2 with that repeat; B7 with conditions of 30,000 bytes | ecaa77f | 4 and 8, tmpfs | Held |
| All 102, with those 14 adapted | e1f4da3 | 8, tmpfs | All held |
| `go run ./test/check --seed 107002 --also all --doom log-majority-silent-or-lost` | 75a6a72 | 8, disk | **Failed `valid-run`:** `full-disk` was not seen to take effect. It did, by a blob node's log, but the checker looks only at healing, when a `kill-all` had the nodes down (NP16). No promise was broken: 1,764,796 events, 30,521 answers, 10 backups restored |
| Q5 with six other memory limits, from 250,000 to 1,025,000 bytes | e1f4da3 | 8, tmpfs | Held. No query was refused, so it may not have run short of memory |

Other work loaded the machine's other 24 cores and its disk throughout. Not run: bugs that have only Go tests or written steps.

The rest had 8 cores, and its data on tmpfs, so fsyncs were fast.

### 300 processes (K9)

K9's report has no command, seed or rate, and the checker has no flag for its 30 tenants. This follows its description, with the checker's defaults for the rest:

    check run --seed 106001 --nodes 15,15,20,220,25,5 --shards 1024 --duration 5m --faults kill,pause,empty-disk,old-disk,kill-all

| Commit | Verdict |
| --- | --- |
| 247c09f | **Failed; cut off after 8 minutes, unjudged.** Only compactors and retention nodes had been killed, and the checker was still trying revoked tokens after that. 56% of reads were answered in the first 20 s, 7% after a minute, and 1 to 2% from the third minute on. The cores were full: query nodes 4.3, log nodes 1.6 (16,000 confirmed reads a second), blob nodes 1.0, compactors 0.3. Query nodes waited 60 to 210 times as long as they ran, and 55% of queries ran to their timeout |
| 9f7fbdb, with K9's partial fix | **Failed; cut off after 16 minutes, unjudged.** Most reads were now shed with 429, and about 3% timed out. 36% were answered in the first two minutes, roughly, 10 to 19% after a kill of all nodes, and 1 to 5% at the end. Often over half of the tries to write timed out. The checker was still trying revoked tokens 12 minutes after that kill, so pauses, wipes and rollbacks were never reached. Simulator runs shared six of the cores, for an unknown part of the run |

Later runs ended and were judged. All their answers were exact, and they still failed: see [the bug's page](../bugs/k9-collapse-of-a-starved-fleet.md#runs).

### Hosts with networks and disks of their own

| Command | Commit | Verdict |
| --- | --- | --- |
| `rig.py --seed 105302` | 247c09f, e1f4da3 | Held: 32 faults each; 3,176 and 3,216 answers |
| `rig.py --second 0 --hold 40,40 --faults bridged,one-service` | 247c09f, e1f4da3 | Held: 6 faults each; 5,714 and 5,678 answers. On the first, the longest wait on the majority's side was 8.2 s |
| `rig.py --seed 106101` | 247c09f | Held: 27 faults, 3,376 answers |
| `rig.py --seed 106102` | 31bda0f | Held: 34 faults, 3,067 answers |
| `rig.py --seed 106103 --hosts 5` | 31bda0f | Held: 26 faults, 5,038 answers |
| `rig.py --seed 106104 --second 0 --hold 25,30 --faults hung-disk,pause-host,full-disk,ambush` | e1f4da3 | Held: 8 faults, 4,129 answers |
| `rig_ops.py` `members`, `rebuild`, `wipes`, `upkeep`, `beyond` | 247c09f | Held |
| `rig_ops.py status` | 247c09f | **Failed 56 and 57** (NP15, NP14). `status` succeeded 12 s after a blob node was closed off from the other hosts. A query node that restarted with all logs down answered 503 without moving `query_requests_total` |
| `rig_ops.py` `erasure`, `slow-erasure`, `revocation`, `limits`, `keys`, `doors`, `folders`, `timeouts`, `first-power-cut`, `setup-power-cut` | ecaa77f | Held |
| `rig_ops.py` `members`, `limits`, `erasure` | e1f4da3 | Held |
| `rig_ops.py keys` | e1f4da3 | **Failed its control:** it wants some resend to get `key_expired`, and none did (on ecaa77f, 1 of 815). All 815 were duplicates at their first place, and 140 of 140 events counted once. The control holds only by luck. A shard forgets keys in the order that they came, and the case mixes UUIDv7 keys with plain ones, which are [kept 34 s longer](../../docs/internals/time.md#dates) than its window of 20 s and hold up those behind them. Its oldest resend is under 30 s old. On c1f1f1e, four variants gave 0 or 1 `key_expired`, and one with only UUIDv7 keys gave 171 |

`rig_ops.py` had two changes: `slow-erasure` sets `erase_within` to 10m, and `limits` raises the rate of deletes and sets `pending_deletes` to the 1,024 that it expects.

### Aimed histories

`aimed.py BINARY CASE VARIANT SEED`, with seed 1 unless given, under the rig's recorder (but for `unreachable idle` and `lag`). `paused`, `host`, `stale` and `forced` also ran `check drive --rate 1000 --watch-rate 200 --ease 2` and `check judge`.

| History | Rows | Commit | Verdict |
| --- | --- | --- | --- |
| `paused stays`: a log, an ingest and a query node sleep while both other log nodes are replaced, and wake cut off from the new ones | 32, 38, 49, 50, 56 | 247c09f | **Failed 38 and 56.** The log node keeps replicas of logs that have moved away, and was not ready 245 s later. All 10,722 answers were exact |
| `orphan pause`, `orphan cut`: the least of that, by a pause and by a partition | 38, 50, 56 | 247c09f, ecaa77f | **Both failed.** In the second, a drain of that node did not end in 40 s. A restart cures it |
| Those three after the fix (NP12) | 38, 56 | 6f43223 | Held: whole 2.6 to 6.2 s after the return; 7,654 answers in `paused stays` |
| `orphan kill`: the same with a kill | 38 | 247c09f | Held |
| `paused old`: the two drained nodes return on disks from before the move, beside the sleeper | 32, 34 | ecaa77f | Held: 7,822 answers |
| `paused removed`: the sleeper is removed too | 32, 50 | 31bda0f | **Failed `valid-run`, through the script:** the driver was told of no log node, so it counted no trims. All else held: 6,119 answers |
| `host three`: two log and two blob nodes a host; each host is lost and wiped in turn, and a log node restarts meanwhile | 53, 54, 133 | 247c09f; e1f4da3 (seed 2) | Held: 5,594 and 5,868 answers. Serving within 5.2 s |
| `host four`: such a host is lost for good during a drain, and then another | 52, 54 | ecaa77f | **Failed `recovers`, through the script:** the driver waited for the lost host. All 13,499 answers were exact |
| The same with the script mended, seed 2 | 52, 54 | 31bda0f | Held: 6,954 answers |
| `stale 0`, `stale 1`, `stale 0` with seed 2: a log node starts on a stale copy of a peer's folder while the third is killed, paused or cut off, for 3 or 13 s; the good node is cut off as the third returns | 34, 134 | 247c09f, 31bda0f, e1f4da3 | Held: 18 rounds, 20,336 answers. Nothing was served until the good node was back. The folder is not refused |
| `full hurry`, `full plain` (no `--hurry`), `full power` (with power cuts): six producers keep trying on full disks, which a drop frees, and then shorter retention | 23, 43 | 247c09f, ecaa77f, 31bda0f | Held. 60 further batches were saved within 4 to 19 s |
| `forced x`: three of six blob nodes are forced out and run on, while an ingest node and a compactor sleep | 1, 52 | 31bda0f | Held: 8,037 answers |
| `slow 3`: every fsync of every log node takes 3 s, and one is killed (NP11) | 36 | e1f4da3 | Held: all logs led, and a whole answer, 27 s after the kill |
| `unreachable idle`, `unreachable load`: no other host can call a blob node | 56 | ecaa77f | Held: `status` failed from 10 s on |
| `lag idle`: how soon it does, six times | 56 | 31bda0f | **Failed:** 6.3 to 12.6 s, where rig_ops.py allows 12 |

## The second independent check of 5 January 2027, on ccf7013

**It failed, and was not finished.** Several clusters ran at once on one disk, where an fsync then took 0.4 to 3.4 s. That showed [NP11](../bugs/np11-no-sequencer-on-very-slow-disks.md). No run showed a wrong answer or a loss.
Its outputs were lost with its machine, so this is from notes.

| Run | Data on | Verdict |
| --- | --- | --- |
| Seed 52021, and 300 processes | that disk | **Both failed** `recovers` and `valid-run` |
| Three hosts with networks and disks of their own, seed 105302 | that disk | **Failed** row 38 |
| The same with bridged partitions | that disk | **Failed** rows 36 and 38 |
| Racing drops, deletes and batches | that disk | **Failed** row 38. Several other scripts reached no verdict |
| Seed 52022, `--also all`, and `TestPromises` under `-race` | that disk | Not finished |
| 21 reproductions of bugs that lost data or answered wrongly, and W6's | tmpfs | Held |
| The upgrade, statements of several parts, top Ns, conditions, and the cases of NP8 and NP9 | tmpfs | Held |
| Alert rules and their labels | tmpfs | **Failed** row 110: part of [NP5](../bugs/np5-alertmanager-merges-alerts.md) was left |

## The first independent check of 5 January 2027

It was made against [the list of promises](../../docs/promise-list.md), from outside, by a model that wrote none of the product's code. **It found ten bugs, NP1 to NP10,** which have [pages in the journal](../README.md).
All came from aimed histories, and none from random faults. Every run is here, the failures too. Several ran at once on four cores of a machine that had at times seven times as many runnable threads as cores, so their timings say little.
aef0638 is the code before that day's fixes.

| Command | Commit | Verdict |
| --- | --- | --- |
| `go run ./test/check --seed 105001 --also all --rate 1000 --ease 2` | aef0638 | Passed: 553,010 events, 15,262 answers |
| The same with `--seed 105002` | 1bac4c2 | Passed: 646,878 events, 17,659 answers |
| `go run ./test/check --seed 105004 --rate 500 --watch-rate 200 --ease 2 --nodes 4,5,3,3,2,2 --key-window 60s --doom blobs-damaged` | 21a4c4c | Passed: 795,980 events, 31,150 answers |
| `go run ./test/check --seed 105005 --also all --rate 1000 --ease 2 --doom log-majority-silent-or-lost` | cfd4260 | Passed: 859,182 events, 21,564 answers, 10 backups restored |
| `SHARDLOG_FULL=1 go test ./test/scenario -parallel 1 -run 'TestCompactionRacingRetention\|TestTakeoverAgainstTrimming\|TestSplitAnswers'` | 04dd8e7 | Passed: 720 collisions, answers from 8,192 shards, and 2,001,206 batches. The slowest answer during repartitioning took 7.5 s |
| `SHARDLOG_LARGE_SEED=N go test ./internal/query -run TestLargeBlocksGive`, with queries short of memory again | 1bac4c2 | **Seeds 6 and 7 failed.** The test was wrong: its model had `mixed = '7'` match only the string, and the contract has it match the number too |
| The same with that model mended | 3e7764c | Seeds 6, 7, 14 and 15 passed, with 1,804 answers each |

The rest were scripts that are not in the repository. Each started real processes. "Faults" there are kills, pauses and emptied folders, one node at a time. Seeds were 1 to 8.

| History | Rows | Commits | Verdict |
| --- | --- | --- | --- |
| Three hosts with networks and disks of their own, for 6 minutes: 31 partitions, pauses, power cuts, and full, hung and empty disks (seed 105003) | 1 to 64 | 3e7764c | Held: 10,065 events, 3,465 answers |
| Every log and blob node replaced in turn, under load | 49 to 51 | 21a4c4c | Held |
| A log node starts on a stale copy of a peer's folder while the third is away: 16 variants of whose copy, who is away, restarts and pledges | 134 | aef0638, 04dd8e7 | Held. The node does not refuse the folder, and it does no harm |
| Random aggregations against `result_cache: false` and a model, through late events, deletes, retention, drops, repartitioning and faults | 88, 89, 95 | aef0638 twice, 36bca47 | 8,882 answers had the same rows. **The larger run, with 1,011 saved slices, failed:** a view lost a warning (NP8) |
| Generated joins, subqueries, windows and set operations against PostgreSQL, repeated with other times | 77, 87, 92 | aef0638, 3e7764c, 36bca47 | Held: 11,322 answers |
| Conditions over awkward values: row by row, as filters, in dry runs and in deletes. Top Ns over five nodes, and in passes | 73, 91, 96, 102 | aef0638, 36bca47 | Held |
| Expressions that differ a little, asked side by side; one odd value that comes and goes; prepared statements and a cursor | 88, 92, 99 | 3e7764c, 36bca47 | Held. The first held on aef0638 too |
| One copy of everything, and each log node and two blob nodes away in turn, with warm views | 17, 72, 77, 80 | aef0638 | No wrong answer |
| A dataset is shrunk, dropped, made again and grown | 98 | aef0638, 3e7764c, 36bca47 | **Failed** (NP6) on the first two |
| Drops, deletes, settings and batches race, while ingest nodes fail | 20, 23 | 1bac4c2, 36bca47 | Held |
| Marks in values, conditions and queries, and a search of every file | 75, 103 | aef0638, 36bca47 | Held. Without `--hurry`, on aef0638, all were gone in 313 s of the 600 allowed |
| Alert rules that are changed, deleted and made again; targets that fail; labels; forbidden addresses | 78 to 81, 106 to 113 | aef0638, 36bca47 | **Failed** (NP5) |
| Bulk requests for several datasets, Loki, usage, dashboards, and a rule with a join, under faults | 78, 82, 86 | 21a4c4c, 36bca47 | Held |
| Quotas at their edges and changed between tries; odd bulk and Loki requests | 76, 114, 115 | aef0638, 1bac4c2, 36bca47 | **Failed** (NP1 to NP4). NP2 held from 924bf50, and NP3 from 04dd8e7 |
| Rates over three ingest nodes; `"create": false` against a drop | 76, 105 | aef0638, 1bac4c2, 36bca47 | **Failed** (NP7) on the first |
| The keys of calls other than batches and deletes | 12, 76 | 924bf50, 36bca47 | **Failed** (NP9, NP10), both new that day |
| Backups and exports under faults and repartitioning; restores, resends and damage | 83 to 85 | aef0638, 21a4c4c, 36bca47 | Held: 15 restores, 95 exports |
| Killed restores, racing backups, pruning, and power cuts of the disk that is written to | 118 to 121 | aef0638, 04dd8e7 | Held, but for one: on aef0638 a backup succeeded over a block that had been cut to nothing. It now checks for that |
| A backup while a delete, a drop or a repartitioning is frozen halfway | 118 | 21a4c4c, 04dd8e7 | Held |
| Awkward values through an export and back | 117, 123 | aef0638, 3e7764c, 36bca47 | Held |
| aef0638's folder and its backup, under a new build, with every call repeated | 138 | 3e7764c, 36bca47 | Held |
| All nodes, or all log nodes, stopped or frozen for 330 s, and in the second run 200 s | 25, 39 | 3e7764c, 924bf50 | **The first failed:** expiry was over a minute late. The second held, after 696b331. [Time](../../docs/internals/time.md) admits the same delay when the machines restart too |

- **Unexplained.** Once, on aef0638, a retention node ended some seconds after its start, with no fault in force. Its output was not kept, and it did not happen again.
- **Runs that failed through a mistake in the script,** which was then mended. On aef0638, one took a 429 for an export as a failure, and one expected a sound backup not to restore. On 36bca47, one had a race of its own, one restarted a node before the killed one had ended,
  one gave `up` the wrong `--shards`, and one expected a drop that was under way to be atomic across shards.
- **Not run:** 300 processes, for want of memory and cores; S3; the web page; a real Alertmanager.

## Version 0.1.0

4 January 2027. **1b36fa9 is that version's code.** 16e9b80 differs from it only in that erasing alerts' labels was not yet optional (`internal/alert`, and its form on the web page). b0a14a5 and 25770f9 are 16 and 11 minutes older than that.
**Every run passed,** and none is left out, apart from those with [planted bugs](#the-checker-can-fail). Seeds from 91000 on were new, and the lower ones repeat [runs that had failed](#earlier-failures).
Each had an 8-core virtual machine to itself, unless it says otherwise. "+" is `--also all`.

| Run | Commit | Seed | Events saved | Answers compared | Notes |
| --- | --- | --- | --- | --- | --- |
| 300 processes, 30 minutes | 16e9b80 | 92301 | 3.1M | 54,310 | |
| 15 processes, 8 minutes +, then every log lost | 16e9b80 | 92029 | 3.3M | 57,841 | |
| 15 processes, each fault once + | 1b36fa9 | 93029 | 1.6M | 26,591 | |
| | b0a14a5 | 91029 | 1.6M | 27,508 | |
| 5 two-core machines +: 5 power losses of all and 2 of one, 3 partitions, one machine's disks wiped | 16e9b80 | 92205 | 2.7M | 45,016 | |
| 15 processes on 4 cores, 8 minutes, then every log lost | 16e9b80 | 52021 | 2.8M | 48,966 | |
| 21 processes of 128 MiB, 80 s key window, then blobs damaged | 16e9b80 | 92022 | 1.2M | 36,306 | 90% of reads answered |
| The same on 4 cores, with a 60 s window | 16e9b80 | 52022 | 1.2M | 34,528 | 90% |
| 5 replicas +, then a log's majority damaged | 16e9b80 | 92023 | 1.0M | 28,547 | |
| 1 replica, with no faults that harm disks | 1b36fa9 | 93028 | 0.3M | 6,890 | |
| 40,000 events/s, without `--hurry`, 10 kinds of fault | 1b36fa9 | 93024 | 5.4M | 12,353 | Erasure took 4.8 minutes |
| The same at 4,000 events/s, on 4 cores | b0a14a5 | 91037 | 0.9M | 12,006 | Erasure took 21.5 of the 23.5 minutes allowed |
| Under the race detector + | 1b36fa9 | 93025 | 0.7M | 17,096 | 84% of reads answered |
| | 1b36fa9 | 71025 | 0.7M | 16,685 | 83% |
| | b0a14a5 | 91025 | 0.9M | 19,866 | 77% |
| TLS +, then blobs lost | 16e9b80 | 92026 | 1.6M | 26,413 | |
| For views, with nine counters required | 16e9b80 | 92027 | 0.9M | 9,058 | |
| | b0a14a5 | 91027 | 0.9M | 9,223 | |
| For saved slices, with three counters required | 1b36fa9 | 93036 | 1.4M | 12,800 | 4,649 slices saved, and 2,529 read |
| | 16e9b80 | 92036 | 1.4M | 12,868 | |
| | b0a14a5 | 91036 | 1.3M | 12,493 | |
| Short scans spread + | 25770f9 | 91030 | 1.7M | 29,423 | Helpers scanned 3,950 lists of blocks, and 49 failed there |
| Recovery by an operator | 1b36fa9 | 93031 | 0.5M | 9,548 | |
| | 16e9b80 | 92031 | 0.5M | 10,212 | |
| | b0a14a5 | 91031 | 0.5M | 10,403 | |
| A hostile tenant, all 19 attacks, 128 MiB each | 16e9b80 | 73032 | 0.3M | 14,465 | None of the others' 27,538 requests failed |
| | 16e9b80 | 92032 | 0.3M | 14,555 | None of 27,781 |
| | 25770f9 | 91032 | 0.3M | 14,509 | None of 27,612 |

**Not run:** machines that are destroyed and replaced, wrong clocks on real machines, and the planted bugs of the log's simulator.

The five machines ran 22 nodes, and the clients had a sixth. One power loss came with slowed disks, and one during a partition. Clients were served again within 1.6 s of each restart of all, and within 3.0 s of the other faults' ends.
Partitions lasted 12 to 24 s. The longest, which had the power loss in it, stalled a dataset for 27 s. Webhooks are not checked there.

- **Backups.** Seed 92029 finished 39 during the faults, and 12 more failed or were killed. Ten were restored, and were exact. So were ten in each other "+" run on one machine without TLS.
- **The log's simulator** passed 10,000 seeds from 92,000,000 in each of its five forms on 16e9b80, and 5,000 from 91,000,000 on 25770f9, with 2,000 runs of `SHARDLOG_SIM_MOVES` on each.
- **The scenarios at full size** (`SHARDLOG_FULL=1`) all passed on 16e9b80, with 3,892 collisions of compaction with retention, a replay of 2,002,969 records, and answers merged from 8,192 shards.
  `test/alerts` and `test/backup` passed on 16e9b80 and 1b36fa9, without their tests that need an Alertmanager or an S3 server.
- **Erasure reaches saved slices.** A script that is not in the repository had slices saved of five datasets, each with a marked value, and found the copies on the disks. After a delete, an expiry, a dropped dataset and a dropped tenant,
  those four values were gone within 19 s under `--hurry`, and the fifth stayed. All 706 answers were right, across three restarts of the query nodes. It passed on b0a14a5 and on 16e9b80.

## Recovery

Seconds from healing until every dataset had taken a batch and given a complete answer, and until every node was whole, at worst, with seeds 92029 and 92301. Many faults had
a second one on top, and count under both. The first figure includes the wait for a client to try.

| Fault | 15 processes: times | serving | repaired | 300 processes: times | serving | repaired |
| --- | --- | --- | --- | --- | --- | --- |
| `clock-skew` | 2 | 0.9 | 1.1 | 5 | 2.8 | 9.0 |
| `cut-bridged` | 4 | 2.1 | 2.6 | 11 | 7.2 | 14.6 |
| `cut-majority` | 5 | 2.4 | 1.4 | 12 | 12.0 | 9.4 |
| `cut-minority` | 3 | 0.7 | 0.7 | 13 | 7.1 | 13.6 |
| `cut-one-way` | 6 | 3.6 | 3.1 | 10 | 6.4 | 13.8 |
| `cut-sequencer` | 4 | 1.6 | 2.0 | 9 | 6.4 | 14.8 |
| `delay-and-loss` | 6 | 1.5 | 2.9 | 9 | 8.3 | 8.9 |
| `drain` | 2 | 0.5 | 0.7 | 5 | 5.0 | 13.0 |
| `empty-disk` | 2 | 1.0 | 2.3 | 5 | 5.5 | 17.8 |
| `failing-disk` | 2 | 0.7 | 2.6 | 5 | 3.7 | 12.1 |
| `flipped-bits` | 2 | 0.9 | 2.6 | 4 | 3.3 | 8.2 |
| `full-disk` | 2 | 3.5 | 1.3 | 5 | 7.3 | 12.8 |
| `kill` | 7 | 1.1 | 3.5 | 10 | 3.7 | 9.6 |
| `kill-all` | 5 | 1.3 | 1.9 | 14 | 12.7 | 14.8 |
| `kill-sequencer` | 2 | 0.5 | 1.3 | 10 | 7.5 | 14.5 |
| `long-pause` | 2 | 1.0 | 2.9 | 5 | 2.1 | 9.3 |
| `old-disk` | 3 | 1.6 | 2.2 | 4 | 3.3 | 13.1 |
| `overload` | 2 | 0.8 | 0.9 | 4 | 4.5 | 2.4 |
| `pause` | 6 | 2.8 | 2.3 | 11 | 11.5 | 8.8 |
| `pause-sequencer` | 7 | 3.0 | 5.0 | 13 | 8.3 | 14.0 |
| `replace-blob` | 2 | 0.6 | 0.9 | 4 | 7.7 | 12.6 |
| `replace-dead-blob` | 3 | 1.1 | 3.5 | 5 | 3.8 | 9.3 |
| `replace-dead-log` | 2 | 1.4 | 5.0 | 5 | 7.2 | 9.4 |
| `replace-log` | 2 | 1.0 | 3.8 | 5 | 5.8 | 8.7 |
| `replace-workers` | 2 | 3.6 | 0.9 | 5 | 5.2 | 12.0 |
| `rolling-restart` | 3 | 1.0 | 0.7 | 4 | 12.0 | 8.8 |
| `slow-disk` | 2 | 0.8 | 1.2 | 5 | 7.8 | 13.1 |

## Earlier failures

All on 4 January 2027. No earlier run lost or brought back an event, or gave a wrong answer to a query.

| Run | Commit | Seed | What failed | Since then |
| --- | --- | --- | --- | --- |
| 15 and 21 processes on 4 cores | 37b6d10, a43542f | 52021, 52022 | `fresh` or `recovers`: the machine stayed saturated | [Mended](../starvation.md). Both seeds pass |
| 21 processes of 128 MiB, 60 s key window | a832416, f5df1c2 | 71022, 73022 | `fresh`, with 60% of reads answered on f5df1c2 | [Mended](../starvation.md#views-that-do-not-pay) |
| The same | 964f406 | 73022 | `once`: one resend by OTLP sat in a paused node until 63 s after the first try, and counted again | The flags were wrong: see below |
| 5 two-core machines | f5df1c2 | 73205 | `fresh`, saturated | A new seed passes, with a layout that may differ |
| Under the race detector | a832416, f5df1c2 | 71025, 73035 | `alerts` once (bug 5). `fresh` each time, and `valid-run` twice, with 27% of reads answered in one | 71025 passes, with 83%. 73035 was not run again |
| A hostile tenant | a832416, f5df1c2 | 71032, 73032, 71033 | `isolated`: up to 1.36 budgets of memory, up to 49 failed requests of others, and a bystander's erasure that waited | Mended by [small budgets](../small-budgets.md) and [leases](../held-snapshots.md). 73032 passes |
| `TestTakeoverAgainstTrimming` at full size | a832416 | | A query timed out during the replay | It has passed since, but is a known weakness |

The checker's rule then was that the key window is at least twice as long as a write can be held up, so later runs used 80 s. [Late tries are now void](../../docs/internals/time.md), and a pause may outlast the window.
The window must still exceed a client's longest wait, 45 s, and its repeats.

## Bugs found

| | Bug | Regression test |
| --- | --- | --- |
| 1 | A batch that one ingest node passed to another could be called a duplicate on its first try. | `TestFirstTryIsNeverCalledADuplicate` |
| 2 | A query changed its request while a try that had lost a race could still read it. | `go run ./test/check --seed 9 --ease 2 --binary` a `-race` build; no unit test |
| 3 | A log replica that knew no voters yet reported lost data, and advised vouching. | none; it is the wording of a status |
| 4 | A log's only voter led before its vote was durable. After a power cut it could vote again, so two nodes led one epoch, though the first had sent and answered nothing. | `TestASoleVoterNeverLeadsOneEpochTwice`. Its seed, 52055780, no longer reaches it |
| 5 | When two readings of the log's clock differed by a quarter of a second, as on a busy machine, a query node trusted its own. It evaluated rules with `now()` five hours ahead, and a change with that time was recorded and sent. A rule over a window would have resolved all its alerts. | `TestTheTimeIsRightOrUnknownHoweverSlowTheLogIs` |

## Known weaknesses

- **A large tenant that starts cold on a small query node may not recover** ([NV5](../bugs/nv5-scans-starve-views.md), partly fixed since). At 408,000 events/s on 4 cores, its scans held the memory that its views needed, and alerts took seconds for as long as the run lasted ([journal](../query-cost.md#not-done)).
- **Saturation delays recovery.** [K8](../bugs/k8-checker-under-race-on-four-cores.md) and [K9](../bugs/k9-collapse-of-a-starved-fleet.md) still fail for want of processors. Seeds 52021 and 52022 pass, but on 16e9b80, with 15 or 21 processes on 4 cores service took up to 11 s to return after a fault, where 15 on 8 cores took under 4 s. Expect a heavier load to fail it still.
- **The hostile tenant passes `isolated` with little to spare at 128 MiB,** of which the binary's pages take 26 to 39 ([journal](../small-budgets.md)). The highest peaks were 1.23, 1.17 and 1.17 budgets in the three runs above, where 1.25 is allowed.
  It is not in CI, since a busy machine can fail the others' requests. The attacks are by one tenant at a time. Enough tenants at their quotas could still fill a shard or a node.
- **A lagging view can delay collection in its shards,** and so others' erasure, by two minutes. A query or export does so for 30 s at most.
- **`TestTakeoverAgainstTrimming` at full size needs a replay of two million records within 30 s,** by a node that is paused for three quarters of the time. That took 11 s with no other scenario beside it, so a machine that is three times slower would fail it.
  Beside the others it passed on 16e9b80, with no gap. In two passes on a busy machine (ec09054, 46c4845) the node met one gap and started again, which the test allows and nobody has traced.
- After retention is lengthened, a retention delete that would also take an event which is now kept is put off past the API's minute, as [upkeep.md](../../docs/internals/upkeep.md) explains.

## The checker can fail

`SHARDLOG_CHECK_BUGS=1 go test ./test/check -run AreCaught -v` plants over 50 bugs, at least one for each promise but `isolated`, in builds that never ship. They are listed in `test/check/bugs_test.go`.
On 16e9b80, with the test's own seed and four clusters to a machine, **49 of the 51 were caught** under the name of the promise that they break. The two others:

- "A slice's blocks are scanned as well" was missed on that saturated machine, though slices were saved and read; why is not known. With a machine to itself, the recipe for saved slices and seed 92036, it gave 617 wrong answers. So check slices on a quiet machine.
- "A query node holds its first queries back for ten seconds" was over before the clients started, because setting up the alert rules waits for a query. It now spares the rules' queries, and is caught (36bc874).

Two more were not caught when they were written, and are not kept: see below.

## Not checked

This is about the checker and the tests in the repository. The scripts above tried some of it.

Under faults: quotas, usage, listing and cancelling queries, dashboards, Loki's protocol, bulk requests for several datasets, backups with TLS or of datasets that expire, and joins and windows beyond the subquery and the union above.
Two paths that the checker seldom reaches, as bugs planted in them were not caught: a field's only shard leaving its dataset, and a pass that proves too wide. Both have tests without faults.
Saved slices at their real sizes, of which one run saved only eight, and their erasure while nodes fail. Erasure of alerts' labels, and the audit log, under the checker's faults. An alert's pace of retries, its 24 hours, and its resends to an Alertmanager. Deletes that await erasure for longer than a run. A cluster of two versions under faults: `test/upgrade` has one under load.
Faults of the S3 server itself. (`TestPromisesOnS3` kills and pauses nodes over a real one. In a one-off run, seed 81001 passed on one with 23 kinds of fault: all but `drain`, `full-disk`, those of blob nodes and those that must be named.) OTLP traces, renewing certificates, replacing ingest nodes, and overloading them.
That deleted values leave memory. Log replicas that disagree, which only the simulator makes. How long a failover takes, which is for [the benchmarks](benchmarks.md).
Caches' paths for blocks of more than about 100,000 rows, unless the rates are raised. Past 12 nodes of a role, the others' links
have no proxy, so partitions miss them, as they do the nodes that join a cluster of more than 50. A full, slow or failing disk needs root, and the last two need `strace`; otherwise they are skipped, visibly.
On a saturated cluster the checker can take very long to give up, since each revoked token has its own two minutes to be refused.

## Two failures on crowded cores, 8 January 2027

Both failed only `fresh`, with refusals and no wrong answer, while the machine's load average was over 100. Each was run once more at b0c2a5c on six cores of its own, to tell starvation from a bug.

| Run | On crowded cores | On its own cores |
| --- | --- | --- |
| `--seed 45103 --duration 110s --faults kill,pause,kill-all,cut-one-way,rolling-restart --rate 12000 --watch-rate 4000 --memory 256MiB` | Failed on three builds | Passed |
| `--seed 131901 --also all` | Failed once | **No verdict:** it was stopped after seven minutes |

The first fits [K9](../bugs/k9-collapse-of-a-starved-fleet.md). The second is still to be judged.
