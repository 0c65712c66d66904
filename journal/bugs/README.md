# The bugs

Every bug that was known at bc6673b or has been found since, by kind, worst first. Each has a page: how it showed, its cause, and the fix or what was tried. Ids that begin with N were found during the work on the others.
The commit is the one that gave the page its status, which is the fix itself or follows it shortly. A page says so if the fix had already come with 8f3940e. Costs are from reading the code, unless the page gives a figure.
O6 and O8 have no page: they are clear refusals under too much load, and break no promise.

## Found since fe104f07

The open ones that have no page are in [the known issues](../../README.md#known-issues). RES5 can no longer happen, since this build never runs below cluster version 4. The ids CLI1 to CLI5 and COR1 to COR5 were used before too. The README means those of this section.

| Id | Bug | Kind | Status |
| --- | --- | --- | --- |
| [CLI1](cli1-points-at-one-instant.md) | OTLP points at just the same instant still merged in silence | loss, in no release | fixed |
| [COR3](cor3-damage-in-neighbouring-chunks-of-a-stripe.md) | A stripe with damage in neighbouring chunks was never read | lost data | fixed |
| [COR5](cor5-a-leapt-clock-barred-new-samples.md) | A delete under a leapt clock barred new samples | lost samples, whose sender was told | fixed |
| [EXT4](ext4-remote-write-of-the-other-version.md) | Remote write of the other version got 204 | loss | fixed |
| [EXT7](ext7-streams-in-one-series.md) | Distinct OTLP streams of one request became one sample | loss | fixed |
| [ONC4](onc4-a-delete-shut-out-events-that-only-expired.md) | A delete shut out events that only expired | lost data | fixed |
| [PUB2](pub2-points-own-job.md) | Points that differed in their own `job` were merged in silence | loss | fixed |
| [RES2](res2-a-repeat-took-resent-documents.md) | A repeated delete took documents that were acknowledged after the restore | loss | fixed from cluster version 5, but for the other order |
| [RES3](res3-a-repeat-changed-its-meaning.md) | A repeated delete changed its meaning | loss | fixed |
| [COR2](cor2-a-late-try-passed-a-drop-while-stamps-trailed.md) | A held batch of a source passed a drop while stamps trailed | deleted data returns, and a double count | fixed for a try that a node holds before its record is sent |
| [EXT3](ext3-map-order-splits-series.md) | The order of a map's keys split an OTLP series | double count | fixed |
| [OPE3](ope3-labels-change-at-finalize.md) | OTLP points got other labels from `finalize` on | double count, in no release | fixed, but for maps |
| [ADM102](adm102-a-resent-sample-undid-its-delete.md) | A sample that was sent again undid its delete | deleted data returns | fixed from cluster version 5 |
| [HIS2](his2-a-paused-node-brought-samples-back.md) | A paused ingest node brought deleted samples back | deleted data returns | fixed from cluster version 5 |
| [ONC1](onc1-a-repeated-delete-barred-no-samples.md) | A delete that was repeated by its positions barred no samples | deleted data returns | fixed, with a rest that is open |
| [ONC2](onc2-an-old-key-passed-for-new.md) | A key from before the upgrade passed for new | deleted data returns | fixed |
| [ONC3](onc3-a-fast-clocks-key-passed-for-new.md) | A UUIDv7 from a fast clock passed for new | deleted data returns | fixed |
| [ONC6](onc6-a-restore-left-older-blocks-unflagged.md) | A restore left an earlier release's blocks without protection | deleted data returns | fixed |
| [RES4](res4-a-replayed-replacement-undid-a-delete.md) | A replayed replacement brought deleted rows back | deleted data returns | fixed from cluster version 5 |
| [WRI2](wri2-a-backfill-undid-a-fresh-delete.md) | Events without ids came back right after their delete | deleted data returns | fixed for events that have an id or a time |
| [WRI6](wri6-a-retry-of-repeats-undid-a-drop.md) | A retry brought dropped documents back, if its first try had only repeats | deleted data returns | fixed |
| [WRI7](wri7-an-outage-ended-tombstones.md) | Replaced documents came back after an outage of some shards | deleted data returns | fixed |
| [WRI9](wri9-an-expiry-ended-a-deletes-protection.md) | An expiry ended a delete's protection | deleted data returns | fixed from cluster version 5 |
| [WRI10](wri10-a-held-resend-outlived-its-tombstone.md) | A held resend outlived its tombstone | deleted data returns | fixed |
| [ADM139](adm139-a-short-run-failed-by-luck.md) | The benchmark's short run failed by luck | a test that was wrong | fixed |
| [CLI2](cli2-a-date-with-an-offset-missed-a-field-of-dates.md) | JDBC's setDate missed a field of dates | wrong answer | fixed |
| [CLI5](cli5-a-time-of-day-was-read-as-an-interval.md) | Text beside a time of day was read as an interval | wrong answer | fixed |
| [COR1, RES6](cor1-res6-alerts-waited-for-a-wrong-time.md) | Alerts waited for a time that a wrong clock had given | wrong answer | fixed |
| [EXT2](ext2-reused-steps-change-an-answer.md) | Reused steps changed a range query's answer | wrong answer | fixed |
| [EXT9](ext9-absent-value-saved-as-zero.md) | An OTLP point without a value was saved as 0 | wrong answer | fixed |
| [FLT1](flt1-the-go-client-sent-large-floats-as-integers.md) | The Go client sent large floats as integers | wrong answer | fixed |
| [ONC5](onc5-a-left-out-batch-got-a-receipt-above-its-delete.md) | A batch that was left out got a receipt above its delete | wrong answer | fixed, unless the delete took only a part of the batch |
| [ONC7](onc7-left-out-documents-without-times-got-201.md) | Documents without times got 201 though they were left out | wrong answer | fixed within the key window of the delete |
| [OPE1](ope1-a-skipped-version-was-not-recorded.md) | After a full stop that skipped a release, the active version was recorded nowhere | wrong answer, in no release | fixed |
| [PGR1, PGR2](pgr1-pgr2-a-time-had-two-values.md) | On the PostgreSQL port a time had two values | wrong answer | fixed |
| [PGR4](pgr4-a-short-outage-left-events-between-windows.md) | A short outage left events between two windows | wrong answer | fixed |
| [PGR7](pgr7-a-union-ordered-mixed-text-by-contents.md) | A UNION ordered mixed text by its contents | wrong answer | fixed |
| [PGR8](pgr8-a-window-as-long-as-every-missed-events.md) | A window as long as `every` missed late events | wrong answer | fixed |
| [PUB1](pub1-spelling-decided-a-repeat.md) | A document with an `_id` counted twice if it was spelt another way | wrong answer | fixed |
| [PUB3](pub3-a-new-namesake-resolved-a-firing-alert.md) | A new rule above its namesake resolved that one's alert | wrong answer | fixed |
| [PUB4, PUB5](pub4-pub5-rules-read-what-no-cluster-has.md) | Rules read `$externalLabels` and `ALERTS`, which were always empty | wrong answer | fixed |
| [PUB6](pub6-an-annotation-quoted-the-rules-label.md) | An annotation quoted the rule's label in place of the series' | wrong answer | fixed |
| [PUB7, PUB8, EXT6](pub7-pub8-templates-differed-from-prometheus.md) | Templates were refused or rewritten where Prometheus runs them | wrong answer | fixed |
| [BUF1](buf1-two-requests-shared-a-buffer.md) | Two requests could share the buffer for their bodies | wrong answer | fixed |
| [LST1](lst1-a-time-misses-itself-in-an-array.md) | On the PostgreSQL port, a time misses itself in `ARRAY(SELECT …)` | wrong answer | fixed |
| [LST2, LST3, LST4](lst2-lst4-a-gap-is-evaluated-on-rows-that-never-were.md) | A gap is evaluated on a set of rows that no moment had | wrong answer | fixed |
| [GAP1](gap1-a-removed-row-had-kept-a-rule-quiet.md) | A gap's answer fired an alert that rows, since removed, had kept quiet | wrong answer | fixed; the rest is open |
| [PUB9](pub9-pair-of-prometheus-servers.md) | Two Prometheus servers that write one series give a wrong rate | wrong answer | a limit (model-reviewed) |
| [RES1](res1-a-surviving-batch-was-told-to-come-again.md) | After a rollback, a batch that survived got 409, and the manual's next step counted it twice | wrong answer | fixed |
| [RES8](res8-a-loss-undid-finalize.md) | An accepted loss could undo `finalize`, and documents with ids then counted twice | wrong answer | fixed |
| [RES11](res11-spared-events-were-called-deleted.md) | Events that a repeat had spared were reported as deleted | wrong answer | fixed |
| [USR1](usr1-ordinary-lag-kept-a-rule-from-firing.md) | Ordinary lag kept a rule in PromQL from firing | wrong answer | fixed |
| [USR2](usr2-the-clusters-own-outage-resolved-alerts.md) | The cluster's own outage resolved alerts | wrong answer | fixed |
| [USR7](usr7-metadata-counted-as-bad.md) | Prometheus's metadata counted as bad batches | wrong answer | fixed |
| [VAL3](val3-a-restart-forgot-an-outage-of-writes.md) | A restart made rules forget an outage of writes | wrong answer | fixed |
| [VAL4](val4-an-upgrade-took-rules-back-in-time.md) | An upgrade took rules in PromQL 15 s back in time | wrong answer | fixed, but for a `PUT` that raises the offset |
| [VAL5](val5-a-late-evaluation-saw-a-replaced-table-empty.md) | A late evaluation saw a replaced dataset as empty | wrong answer | fixed |
| [VAL6](val6-a-rule-was-evaluated-as-of-an-outage.md) | After a hold, a rule was evaluated as of the outage | wrong answer | fixed |
| [VAL7](val7-a-window-under-or-or-having-missed-events.md) | A window under `OR` or in `HAVING` still missed late events | wrong answer | fixed, but for a window on an expression or after a join |
| [WRI1](wri1-a-raised-limit-doubled-a-request.md) | A request without ids counted twice once a limit was raised | wrong answer | fixed |
| [WRI3](wri3-a-stand-in-counted-twice.md) | A syslog line with an id counted twice if it left a stand-in | wrong answer | fixed |
| [WRI8](wri8-a-starting-gatherer-saved-repeats.md) | An ingest node that had just started saved stored and deleted events again | wrong answer | fixed |
| [BND1](bnd1-symbol-copied-before-reserved.md) | A remote write of 2 MiB took 2 GiB | crash | fixed |
| [BND2, BND12](bnd2-bnd12-templates-outgrew-their-budget.md) | A short template took all memory, or a core for hours | crash | fixed |
| [BND4](bnd4-promql-patterns-unbounded.md) | PromQL's patterns took gigabytes | crash | fixed |
| [MEM1](mem1-the-ballast-was-resident.md) | The collector's ballast took real memory in some starts | waste | fixed |
| [BND5](bnd5-made-series-not-charged.md) | `count_values` took a query node past its memory | crash | fixed |
| [BND6](bnd6-listing-decodes-before-charging.md) | Listing a long label's values passed the memory | crash | fixed |
| [BND7](bnd7-labels-built-before-charged.md) | A shared long label was copied before it was charged | crash | fixed |
| [BND8](bnd8-merge-of-many-labels.md) | Series with many labels blew up the compactor | crash | fixed |
| [BND10](bnd10-raw-samples-not-charged.md) | Raw samples of several queries passed the node's memory | crash | fixed |
| [BND3](bnd3-promql-past-its-timeout.md) | PromQL outlived its timeout, and stopped other tenants | outage | fixed |
| [BND9](bnd9-symbols-read-at-each-use.md) | One tenant's remote writes stopped all others' | outage | fixed |
| [DUR1](dur1-a-restart-beside-a-hung-disk.md) | A restart beside a hung disk stopped the logs until the hang ended | hang | fixed |
| [HIS3](his3-an-impaired-gatherer-kept-batches.md) | One host's blocked port held senders on the healthy hosts for up to 20 s | hang | fixed |
| [LIM1](lim1-slow-log-nodes-were-hung-up-on.md) | Clients hung up on slow log nodes, and asked everything again | hang | partly fixed: nearly all hang-ups are gone, and its script held in 8 of 9 runs on quiet cores |
| [LIM2](lim2-dead-queries-kept-a-cluster-down.md) | Dead queries kept a cluster down after a shortage | hang | partly fixed: its script held in 3 of 3 runs on quiet cores, but ingest is still slow to catch up |
| [LIM3](lim3-cold-queries-waited-for-views.md) | Cold queries waited for their views | broken promise | partly fixed |
| [LIM4](lim4-work-in-every-partition.md) | The burst's queries and deletes did work in every partition | broken promise | partly fixed |
| [TAB4](tab4-an-erased-event-failed-a-table-view.md) | An erased event still failed a panel that a table view served | broken promise | gone with its feature |
| [ONC8](onc8-a-request-with-some-ids-got-503-for-ever.md) | A request with some ids got 503 at every try after the key window | outage | fixed |
| [OPE4](ope4-a-refused-build-marked-its-folders.md) | A host that was tried on a build too new for its cluster could not go back | outage, in no release | fixed |
| [RES9 and OPE7](res9-a-lost-tombstone-failed-every-backup.md) | A lost tombstone failed every backup | outage | fixed for backups |
| [RES10](res10-a-dead-host-of-three.md) | A dead host of three could not be replaced by a new one | hang | fixed |
| [USR6](usr6-deleted-events-shut-samples-out.md) | Deleted events still shut samples out | outage | fixed |
| [WRI4](wri4-a-request-in-parts-got-503-for-ever.md) | A `_bulk` that was saved in parts got 503 at every try after the key window | outage | fixed |
| [BND11](bnd11-label-over-16-mib.md) | A label of 16 MiB made PromQL say 500 | other broken promise | fixed |
| [BND13](bnd13-delete-by-an-absent-label.md) | A delete by an absent label was refused as a delete by value | other broken promise | fixed |
| [CI](ci-door-test-waited-for-a-request-that-passed.md) | A test of the door waited for ever for a request that had passed it | test | fixed |
| [DES1, DES2](des1-des2-a-deletes-steps-had-their-own-timeouts.md) | A delete's steps had timeouts of their own | refusal of ordinary use | fixed |
| [DUR2](dur2-a-query-node-cut-from-the-blob-store.md) | A query node that could read no history stayed ready | broken promise | fixed |
| [EXT10](ext10-remote-write-in-seconds.md) | Remote write in seconds landed in 1970 | other broken promise | fixed, but for the time 0 |
| [FLT3](flt3-a-delete-bars-samples-that-it-never-took.md) | A delete bars samples that it never took | lost samples, in no release | fixed |
| [HIS1](his1-promql-timeout-without-retry-after.md) | A PromQL timeout was 503 without `Retry-After` | other broken promise | fixed |
| [HIS4](his4-a-power-cut-lost-the-rules-coverage.md) | After a power cut, rules never said that they had been blind | broken promise | fixed |
| [ONC9](onc9-a-stored-push-with-a-cut-line-got-400.md) | A stored Loki push with a cut line got 400 when it came again | broken promise | fixed |
| [PGR3](pgr3-a-reserve-took-over-without-unknown.md) | A reserve took a rule over without `unknown` | broken promise | fixed |
| [PGR5, PGR6](pgr5-pgr6-a-new-target-heard-what-was-withheld.md) | A new target got repeats and ends of what it was never told | broken promise | fixed |
| [RES7](res7-finalize-stopped-a-rule-with-braces.md) | `finalize` stopped a rule that had braces in a label | broken promise | fixed |
| [TMB1](tmb1-a-tombstone-for-every-merge.md) | Every merge that dropped a deleted row kept a blob for an hour | growth without need, which stalled repairs | fixed, and in no release |
| [USR3](usr3-alert-test-stopped-at-a-past-error.md) | `alert test` stopped at one past error | broken promise | fixed |
| [USR4](usr4-client-drops-promql-errors.md) | The Go client dropped the code of PromQL's errors | other broken promise | fixed |
| [USR5](usr5-export-of-samples-does-not-come-back.md) | An export of samples came back as plain events | other broken promise | fixed, for exports of this release |
| [VAL1](val1-a-join-with-a-restarting-pod-was-refused.md) | A join whose one side often changed its pod was refused | broken promise | fixed |
| [WRI5](wri5-a-stored-batch-was-refused-at-a-quota.md) | After the key window, the repeat of a stored batch was 422 at a quota | broken promise | fixed |

## Found since c1638c7

| Id | Bug | Kind | Status |
| --- | --- | --- | --- |
| [B1](b1-whole-event-as-json.md) | `to_jsonb(t)` of a dataset was NULL | wrong answer | fixed |
| [B2](b2-window-past-retention.md) | A window longer than the retention drew no warning | wrong answer | fixed |
| [BOR1](bor1-a-view-borrows-another-order.md) | A view borrowed panes from one that orders strings otherwise, in no release | wrong answer | fixed |
| [DP2](dp2-an-announced-delete-did-not-wait-for-its-corrections.md) | An announced delete did not wait for its summaries' corrections, in no release | hang | fixed |
| [POU1](pou1-a-slice-loses-parts-of-a-block.md) | A slice that was made from summaries lost or doubled parts of a block, in no release | wrong answer | fixed |
| [SMP1](smp1-a-view-counts-repeated-samples.md) | A view that began before its dataset had samples counted their repeats, in no release | wrong answer | fixed |
| [KFF1](kff1-keep-firing-for-began-again.md) | `keep_firing_for` began again when its rule moved, in no release | wrong answer | fixed |
| [ROW1](row1-a-table-tested-for-null.md) | `LEFT JOIN b … WHERE b IS NULL` kept every row | wrong answer | fixed |
| [CUT1](cut1-a-shortened-segment-drops-damaged-copies.md) | A restart drops the damaged copies in a shortened segment | lost data | fixed |
| [OPN1](opn1-an-open-segment-drops-damaged-copies.md) | A start after a kill drops the damaged copies in an open segment | lost data | fixed |
| [OPN2](opn2-a-header-that-is-destroyed-before-it-is-listed.md) | A start drops a copy whose header is destroyed before it is listed | lost data | fixed, but for damage in several places |
| [DIA1](dia1-a-repeat-in-a-later-dialect.md) | A repeat by positions was read in a later dialect | lost data | fixed |
| [DIA2](dia2-members-of-an-event-as-json.md) | `to_jsonb(t)->'u'->>'id'` was NULL, with no warning | wrong answer | fixed |
| [DIA3](dia3-difference-from-a-time-read-back.md) | `time - $1 > interval '0'` holds for the time that was just read | wrong answer | fixed |
| [HLF1](hlf1-blocked-output-stopped-a-node.md) | One hung disk silenced alerts, and stalled the healthy hosts | hang | fixed |
| [HLF2](hlf2-a-port-could-not-use-joined-hosts.md) | Without TLS, a host's port could not use hosts that joined later | broken promise | fixed |
| [HLF3](hlf3-a-log-node-that-could-not-be-called.md) | A log node that could call out, but not be called, kept its shards down | hang | fixed |
| [IDP1](idp1-real-providers-could-not-sign-in.md) | Two kinds of identity provider could sign nobody in | refusal | fixed |
| [INP1](inp1-rule-on-unread-values.md) | A rule decided on values that it could not read | wrong answer | fixed |
| [INP2](inp2-time-bucket-in-a-zone.md) | `time_bucket` in a zone started buckets after their events | wrong answer | fixed |
| [INP3](inp3-described-with-samples.md) | A statement was refused for a value that nobody sent | refusal | fixed |
| [INP8](inp8-catalog-for-drivers.md) | The catalog lacked what drivers read | refusal | fixed |
| [K3](k3-clocks-that-leap.md) | Seconds of a wrong time on most log nodes erased the events, for good | lost data | fixed; the rest is a limit |
| [KN38](kn38-partial-answers-needed-the-home-shard.md) | A partial answer needed the dataset's home shard | broken promise | fixed |
| [KN46](kn46-a-starved-node-waits-for-the-control-log.md) | A starved node holds requests back when the control log goes down | broken promise | open |
| [LNG1](lng1-check-of-long-values.md) | A delete over long values was refused by its own check | refusal | fixed |
| [MRK1](mrk1-slices-and-the-whole-have-other-marks.md) | A large `_bulk` without ids counted twice after the key window, on a node of another size | wrong answer | fixed |
| [MRK2](mrk2-the-last-slices-were-not-sought.md) | Events that were only in a request's last slices counted twice | wrong answer | fixed |
| [PAG17](pag17-a-misspelt-key-in-a-panel.md) | A misspelt key in a panel gave a wrong number | wrong answer | fixed |
| [PAG18](pag18-old-figures-passed-for-new.md) | Old figures and states passed for present ones | wrong answer | fixed |
| [PAG19](pag19-changes-took-unseen-versions.md) | The page replaced and deleted versions that it had not shown | loss | fixed |
| [PRQ4](prq4-types-saved-as-raw-bytes.md) | Parquet and Arrow types were saved as raw bytes | wrong answer | fixed |
| [PRQ5](prq5-valid-parquet-was-refused.md) | Valid Parquet files were refused | refusal | fixed |
| [RSV1](rsv1-a-sparse-copy-had-no-reserve.md) | A sparse copy of a log node's folder had a reserve without room | hang | fixed |
| [RUL1](rul1-a-rule-stayed-ok-on-expired-events.md) | A rule over 30 days stayed ok on 14 days of events | wrong answer | fixed |
| [RUL2](rul2-templates-were-sent-unexpanded.md) | Templates were accepted, and sent with their braces | wrong answer | fixed |
| [RUL3](rul3-an-alerts-text-misled.md) | An alert quoted the wrong column, and gave advice that did not apply | wrong answer | fixed |
| [RUL4](rul4-a-new-rule-inherited-a-silence.md) | A new rule was silenced by its deleted namesake's silence, unannounced | wrong answer | fixed |
| [RUL5](rul5-a-stuck-node-kept-its-rules.md) | A node whose disk hung kept its rules, and said nothing | wrong answer | fixed |
| [RUL6](rul6-one-host-could-not-reach-a-target.md) | A host that could not reach a target kept its rules' changes | broken promise | fixed |
| [U1](u1-an-added-target-was-never-paged.md) | A target that was added to a firing rule was never paged | wrong answer | fixed |
| [U2](u2-times-read-back.md) | A time that was read back was not equal to its event's | wrong answer | fixed |
| [U3](u3-objects-counted-as-null.md) | `count(error)` skipped the events whose `error` is an object | wrong answer | fixed |
| [U4](u4-arrays-told-as-text.md) | `array_append(ARRAY[n], '7')` was described as `text[]` | wrong answer | fixed |
| [U5](u5-a-resolve-was-given-up.md) | PagerDuty's resolves were given up after a day | wrong answer | fixed |
| [CI14](ci14-two-chance-failures.md) | Two tests failed by chance under the race detector | test | fixed |
| [CI15](ci15-a-crowded-lane.md) | Two queries ran past their timeout in the lane of clusters under the race detector | slow path | fixed |
| [HLF4](hlf4-a-stall-after-a-join.md) | Writes stalled for two seconds after a join | hang | fixed |
| [SIK1](sik1-a-slow-parse-used-up-the-logs-time.md) | A slow parse used up the time that its batch had for the log | refusal | fixed |
| [HLF5](hlf5-clients-waited-behind-a-hung-disk.md) | A log node with a hung disk kept its clients waiting, in no release | hang | fixed |
| [CI16](ci16-passes-over-arithmetic.md) | A query in passes was refused in the crowded lane | slow path | fixed |
| [CI17](ci17-a-pattern-for-the-end-read-all.md) | A delete's check ran past its timeout in the starved lane | slow path | fixed |
| [CI18](ci18-a-label-was-built-before-it-was-refused.md) | PromQL built a label of 256 MB before it refused it | slow path | fixed |
| [CI19](ci19-idle-clusters-crowded-a-lane.md) | Clusters idled while their subtests waited, and crowded a lane | test | fixed |
| [CI20](ci20-a-test-raced-the-watchdog.md) | A test of late firings raced the watchdog that ends them | test | fixed |
| [ELC1](elc1-first-elections-on-slow-disks.md) | A new cluster on slow disks repeats some first elections | slow path | fixed |

## Worked on since d33a325

[The known issues](../../README.md#known-issues) list the open ones that have no page yet. Each page names its test and its cost. Four were found twice: CON7 is REC3, CON14 is OPS12, OUT11 is CON4, and INP8 is TEA2.

| Id | Bug | Kind | Status |
| --- | --- | --- | --- |
| [B9](b9-freeing-needed-room.md) | A blob node without room could not free its half-dead segments | hang | fixed |
| [BAK3](bak3-a-cut-off-recovery.md) | A recovery that was cut off left a dropped tenant half back | wrong answer, deleted data returns | fixed |
| [BCK1](bck1-a-token-from-a-short-leap.md) | A token from a short leap lasts too long | access | fixed |
| [BCK2](bck2-a-rewind-cut-tokens-short.md) | A rewind cut tokens short | needless refusal | fixed |
| [BCK4](bck4-a-short-leap-hides-a-lost-drop.md) | After a short leap, an accepted loss brings a dropped tenant back | deleted data returns, access | fixed; the rest is a limit |
| [BRK2](brk2-rows-above-their-max.md) | `a > (SELECT max(a) ...)` returned rows | wrong answer | fixed |
| [CAP1](cap1-definitions-wedged-the-log-disks.md) | Datasets with derived fields wedged the log disks | hang | fixed |
| [CAP3](cap3-the-cushion-keeps-a-node-full.md) | The cushion keeps a deposed sequencer low on space | hang | fixed |
| [CAP4](cap4-retries-without-a-pause.md) | On ext4, retries without a pause drain the reserve | hang | fixed |
| [CHK9](chk9-the-burst-broke-freshness.md) | The brief's burst broke freshness, with no fault | broken promise | partly fixed |
| [CNX5](cnx5-stray-quotes-still-swallowed-rows.md) | stray quotes still swallowed a few rows | lost data | fixed; the rest is a limit |
| [DRV8](drv8-a-bad-line-took-the-rest.md) | A bad line in a Kafka message took the good events after it | lost data | fixed; the rest is a limit |
| [DSK4](dsk4-retries-drained-the-reserve.md) | A program that kept trying to write drained the reserve | hang | fixed |
| [DSK5](dsk5-a-deposed-sequencer-stayed-low-on-space.md) | A deposed sequencer stayed low on space because of its own entries | hang | fixed |
| [FNC5](fnc5-new-cluster-refuses-an-early-step.md) | A new cluster refuses a step of its clocks just after its first start | needless refusal | no fix is possible |
| [FS1](fs1-a-moved-and-edited-file-counted-twice.md) | `send` saved a file again that was both moved and edited | wrong answer | fixed; of the rest, the token's case is open |
| [FS2](fs2-a-row-of-text-taken-for-a-header.md) | a CSV of only text with no header lost its first row in silence | lost data | fixed; the rest is open |
| [FXB3](fxb3-a-former-label-was-taken-for-deleted.md) | A rule's former label was taken for deleted | wrong answer | fixed; the rest is a limit |
| [FXB7](fxb7-a-paused-rule-on-mixed-types-kept-a-label.md) | A paused rule on mixed types kept a deleted label | deleted data returned | fixed, but for the labels that [PRB5](prb5-a-label-that-was-not-sought-passed-for-deleted.md) leaves |
| [IDS3](ids3-a-receipt-lacks-its-left-out-documents.md) | After a restore or a loss, a resent `_bulk` got 201 and lacked some of its documents | lost data | fixed |
| [IDS5](ids5-a-dropped-dataset-stayed-empty.md) | A dropped dataset that was loaded again with the same ids got 201, and stayed empty | lost data | fixed |
| [KEE2](kee2-acknowledged-left-events.md) | A delete with `acknowledged` did nothing in the shards that had lost nothing | wrong answer | fixed |
| [KEE6](kee6-the-runbook-left-a-drop-half-done.md) | The runbook's repeat of a lost drop kept the old sources and settings | lost data, wrong answer | fixed, in the runbook and the refusal's advice |
| [KEE7](kee7-a-refused-delete-was-half-done.md) | OPS20's guard refused a delete that had struck in other shards | broken promise | fixed |
| [KN3](kn3-half-a-line-without-growing.md) | Without `--growing`, half a line of CSV or text was saved | wrong answer | fixed; the rest is a limit |
| [KN4](kn4-an-equal-report-was-skipped.md) | A second report with the same events was skipped with exit 0 | lost data | fixed; the rest is a limit |
| [KN8](kn8-batched-anew.md) | Documents and spans that a shipper batched anew counted twice, despite their ids | wrong answer | fixed, and a limit without ids |
| [KN13](kn13-a-surge-is-cut-too-far.md) | In an incident, a surge is cut to twice its usual rate | broken promise | open, no time |
| [KN14](kn14-a-tail-that-is-behind-leaves-events-out.md) | A tail that was 20 s behind left events out | lost data | fixed; the rest is open |
| [KN15](kn15-pagerduty-alerts-stayed-open.md) | PagerDuty alerts stayed open for good | wrong answer | fixed; of the rest, the notice's case is open |
| [KN16](kn16-most-of-a-blobs-copies.md) | Events were lost with most of a blob's copies | lost data | fixed; the rest is a limit |
| [KN16](kn16-stale-files-and-joint-rollbacks.md) | Log replicas that go back together, and cluster files that lack a log node | lost data | fixed; the rest is a limit |
| [KN19](kn19-a-gap-in-a-source.md) | A gap in a source could not be filled | lost data | fixed; the rest is a limit |
| [KN21](kn21-a-tail-across-a-rollback.md) | A tail left out events after a rollback | wrong answer | fixed; the rest is a limit |
| [KN23](kn23-a-leaver-keeps-their-session.md) | Someone who leaves a group at the provider keeps their session for up to 12 hours | security | open |
| [KN25](kn25-a-restore-brings-revoked-tokens-back.md) | A restore brought revoked tokens back | security | partly fixed |
| [KN26](kn26-certificates-cannot-be-revoked.md) | Certificates can't be revoked | security | open |
| [KN27](kn27-metrics-need-no-token.md) | `/metrics` needs no token | security | fixed |
| [KN28](kn28-a-limited-token-saw-the-tenants-query-time.md) | A limited token saw the whole tenant's `query_cpu_seconds`, and titles that name other datasets | security | partly fixed |
| [KN29](kn29-deleted-values-in-names-and-files.md) | Deleted values outlasted `erase_within` in field names, and in a stopped query node's file | security | partly fixed |
| [KN30](kn30-the-fleet-run-collapses.md) | The `fleet` run collapses in its warm-up | hang | open |
| [KN31](kn31-a-slow-fleet-multiplied-a-wide-query.md) | A wide query on starved nodes multiplied its own work | hang | partly fixed |
| [KN32](kn32-sequences-of-lost-log-nodes.md) | Some sequences of lost log nodes stop a log though a majority is up | hang | open |
| [KN33](kn33-one-more-host-beside-a-lost-zone.md) | Beside a lost zone, one more lost host stops its logs | hang | a limit |
| [KN34](kn34-writes-are-refused-after-clocks-ran-ahead.md) | Writes are refused after clocks ran ahead and were set right | hang | partly fixed |
| [KN35](kn35-unknown-keys-are-refused-after-a-rollback.md) | Unknown keys, and so shippers, are refused for a while after some rollbacks | availability | fixed; the rest is a limit |
| [KN36](kn36-deletes-pile-up.md) | Deletes were refused while a blob node was away | broken promise | fixed; the rest is open |
| [KN39](kn39-a-starting-node-knew-no-targets.md) | A node that started while a log was down told nobody | wrong answer | fixed; the rest is open |
| [KN43](kn43-a-crowd-slows-other-tenants.md) | One tenant's crowd slows the others | broken promise | open, no time |
| [KN45](kn45-expiry-waited-after-a-lengthening.md) | Expiry waits after retention is lengthened | late expiry | open |
| [KN47](kn47-concurrent-queries-is-for-each-node.md) | `concurrent_queries` is for each node, and for each lane | broken promise | open |
| [KN48](kn48-repair-behind-a-move.md) | Repair of coded blobs waited behind a move | broken promise | fixed, but for a way back to copies, which would be a feature |
| [KN49](kn49-usage-of-removed-nodes-and-dropped-datasets.md) | Usage loses a removed node's part, and counts dropped datasets | availability, wrong usage | partly fixed |
| [KN53, KN74](kn53-kn74-failures-on-crowded-cores.md) | Tests that failed on crowded cores | flaky test | partly fixed |
| [KN54, KN57, KN62](kn54-kn57-kn62-what-ci-leaves-out.md) | What CI and the checker leave out | gap in the tests | partly fixed |
| [KN55, KN65](kn65-a-replay-started-again.md) | A takeover's replay started again | broken promise | fixed; the rest is open |
| [KN58](kn58-looser-tests.md) | The checker passed a false notice within 40 s of any fault | loose test | partly fixed |
| [KN63](kn63-slices-passed-for-uncollected.md) | Saved slices passed for uncollected blobs | wrong measurement | fixed in the benchmark |
| [KN67](kn67-partitions-unread-for-a-minute.md) | In one run against a mock broker, half of the partitions were unread after 60 s | hang | no bug found |
| [KN68](kn68-roll-ups-by-subqueries.md) | Roll-ups by an uncorrelated subquery differ from PostgreSQL 15 | wrong answer, suspected | no bug |
| [LAT1](lat1-a-failed-trys-claim-stood-for-its-retry.md) | After an accepted loss, a document got 201 in every resend, and was absent | lost data | fixed |
| [LAT2](lat2-a-new-partitions-horizon-hid-a-loss.md) | After a long outage, a loss and more partitions, a resend did not save a lost document | lost data | fixed |
| [KN70](kn70-refused-while-rules-are-on-time.md) | Batches are refused as a surge while no rule is late | broken promise | open, no time |
| [LED7](led7-a-restart-lost-the-reserve-to-root.md) | On ext4 disks that root had filled, a restart of the log nodes stopped the cluster | hang | fixed |
| [LST5](lst5-a-replay-took-batches-whose-stamps-trailed.md) | After a stop and an accepted loss, a lost delete's repeat took later events | lost data | fixed |
| [PRB3](prb3-held-repeats-came-back-after-a-drop.md) | Repeats that a paused ingest node held brought dropped documents back | deleted data returns | fixed; the rest is a limit |
| [SHP12](shp12-send-after-a-replacement.md) | `send` after `send --replace` saves the same file again | wrong answer | fixed |
| [DRV1](drv1-lists-of-times-and-uuids.md) | A driver's list of times or uuids was compared as text | wrong answer | fixed |
| [DRV2](drv2-times-in-set-operations.md) | A set operation did not read a field's strings as times | wrong answer | fixed |
| [DRV3](drv3-quoted-arrays-took-no-type.md) | A quoted array did not take the type of the value sought in it | wrong answer | fixed |
| [DRV6](drv6-investigate-and-the-deciding-aggregate.md) | Investigate applied a `FILTER` that did not decide | wrong answer | fixed |
| [DRV7](drv7-time-formats-and-the-local-zone.md) | `--time-format` dropped an offset after `%+`, and went by the sender's zone | wrong answer | fixed |
| [LST1](lst1-a-refusal-ends-the-connection.md) | At a rate limit, rsyslog's equal lines are still mostly lost | lost data | fixed |
| [LST3](lst3-a-period-that-ends-while-stamps-trail.md) | After `--end-replays`, repeats under old UUIDv7s take later events if stamps trailed | lost data | fixed |
| [NA1](na1-tokens-go-to-whoever-takes-a-port.md) | Without TLS, whoever took a dead node's port was sent the admin token | security | fixed; the rest is a limit |
| [NR7](nr7-init-on-a-replaced-disk.md) | `init` on a replaced disk passed it off as one that forgot nothing | lost data | fixed if any node that saw a record answers |
| [NT1](nt1-held-up-outside.md) | A retry after a long outage counted again | wrong answer | fixed; the rest is a limit |
| [NZ2](nz2-given-up-blocks-are-collected.md) | Blocks that only given-up records name are collected, although the node that has those records may return | lost data | fixed |
| [OLD1](old1-logs-resume-on-disks-from-before-a-loss.md) | Logs resumed on disks from before an accepted loss | lost data | fixed; the rest is a limit |
| [OPR1](opr1-an-expired-receipt-passed-for-a-loss.md) | A resent `_bulk` saved a document again that it had left out | wrong answer | fixed |
| [OPR3](opr3-a-rewind-lengthened-tokens.md) | After a rewind, expiring tokens and groups lasted too long | access | fixed |
| [OPS1](ops1-formats-changed-within-a-version.md) | Formats changed within cluster version 2, between 5ef34b7 and d33a325 (also OPS2) | hang, broken promise | closed |
| [PAG6](pag6-no-silence-for-an-hour.md) | An alert can't be silenced for an hour on the page | missing feature | fixed |
| [PRB1](prb1-healthy-indexes-aged-in-anothers-outage.md) | A `_bulk`'s healthy indexes count twice after another's long outage | wrong answer | fixed; the rest is a limit |
| [PRB5](prb5-a-label-that-was-not-sought-passed-for-deleted.md) | An unknown rule's alerts were resolved though their events remained | wrong answer | fixed |
| [PRB6](prb6-lines-for-an-index-of-no-allowed-name.md) | A syslog daemon's lines for an index of no allowed name were dropped unnoticed | lost data | fixed |
| [RD2](rd2-empty-disk-beside-a-dead-node.md) | A log node on an old or empty disk needs an operator while another is dead | hang | no fix is possible |
| [RE1](re1-tenants-together-fill-a-shard.md) | Many tenants, each within its quotas, together fill a shard's state | crash | fixed |
| [RET2](ret2-a-repeat-was-refused-for-earlier-events.md) | After `--end-replays`, a delete's repeat was refused for events from before it | needless refusal | fixed |
| [RET3](ret3-a-new-delete-needs-shards-that-were-left.md) | After a replay period, a new delete needs shards that its dataset has left | needless refusal | fixed |
| [REV1](rev1-a-delete-under-way-is-refused.md) | after a restore, the repeat of a delete that was under way got 409 | broken promise | fixed; the rest is a limit |
| [RG6](rg6-null-for-want-of-a-result.md) | Functions gave NULL where PostgreSQL has a result | wrong answer | fixed; the rest is a limit |
| [RIP4](rip4-returning-nodes-stopped-every-log.md) | Nodes that returned after an accepted loss stopped every log | availability | fixed |
| [RP1](rp1-a-late-firing-outlives-its-end.md) | A `firing` that reached an Alertmanager after its `resolved` stayed for two hours | wrong answer | fixed; the rest is a limit |
| [RQ1](rq1-a-stalled-node-honoured-a-revoked-token.md) | A paused or starved node honoured a revoked token | security | partly fixed |
| [RUN3](run3-survivors-of-a-loss-counted-twice.md) | After an accepted loss, surviving documents with an `_id` counted twice when they were sent again | wrong answer | fixed |
| [SHP1](shp1-a-burst-of-equal-lines.md) | a burst of equal lines through rsyslog was mostly lost, with 201 for each | lost data | fixed |
| [SHP2](shp2-a-quota-on-one-index.md) | a quota on one index made rsyslog's lines for the others count twice | wrong answer | fixed; the rest is a limit |
| [ZAP7](zap7-an-old-mtime-hid-a-change-of-type.md) | A CSV that d33a325 began was resumed with other types if its mtime was old | wrong answer | fixed |
| [END1](end1-survivors-had-new-documents-refused.md) | After an accepted loss, new documents that equalled a survivor got 409 | lost data | fixed |
| [END4](end4-a-new-key-was-refused-too.md) | After an accepted loss, a document that got 409 was refused under a new key too | broken promise | fixed |
| [ZAP1](zap1-lookups-timed-out-together.md) | After an erasure, concurrent repeats got 503 again and again | hang | fixed |
| [SND1](snd1-a-repeat-starved-by-other-senders.md) | A repeat that other senders starved at a rate counted twice | wrong answer | fixed; the rest is a limit |
| [THR1](thr1-stand-ins-aged-in-an-outage.md) | Stand-ins aged while another index failed their request, and counted twice | wrong answer | fixed; the rest is a limit |
| [THR3](thr3-a-waived-request-was-partly-saved.md) | At a rate, an equal request that was new was partly saved, and its retry doubled that | wrong answer | fixed |
| [END2](end2-equal-requests-passed-the-rates.md) | Equal requests that were saved as new passed the rates uncharged | broken promise | fixed |
| [END3](end3-a-long-list-of-dates-was-refused.md) | A driver's long list of dates was refused | broken promise | fixed |
| [ZAP2](zap2-a-replacement-forked-a-file.md) | After a replacement by its copy, what a file gained was saved twice | wrong answer | fixed |
| [ZAP3](zap3-one-line-stripped-all-stand-ins.md) | One line with a name twice cost all stand-ins of its request their fields | deleted data stays | fixed |
| [ZAP4](zap4-rsyslog-reported-its-own-reports.md) | One refused line made rsyslog report its own reports without end | broken promise | fixed; the rest is a limit |
| [ZAP5](zap5-a-drop-raced-the-send-of-a-replacements-file.md) | A drop during `send` of a replacement's file made later ones skip it | lost data | fixed |
| [ZAP6](zap6-a-marked-requests-retry-counted-twice.md) | After a lost reply, rsyslog's retry in the same bytes counted twice | wrong answer | fixed; the rest is a limit |
| [SK2](sk2-bulk-items-refused-for-a-nodes-memory.md) | A large `_bulk` for several indexes was answered 200, with sound items refused for the node's memory | lost data | fixed; the rest is open |
| [STR2](str2-removed-zone-fills-disks.md) | Removing a lost zone filled the other disks | broken promise | partly fixed |
| [TD1](td1-small-node-refused-a-saved-bulk.md) | A node that could not hold a `_bulk` said 413 although another had saved it, so its halves counted twice | wrong answer | fixed; the rest is open |
| [UPG2](upg2-an-interrupted-csv-was-not-resumed.md) | a CSV that d33a325 had begun was not resumed | broken promise | fixed; the rest is a limit |
| [A read of a coded blob heeded a delete that had been voided

- Status](locate-heeded-voided-deletes.md) | fixed | broken promise | fixed |
| [A7](a7-clone-of-a-whole-disk.md) | A clone of a whole disk deleted the original's blobs | lost data | fixed |
| [A7, NR1](a7-copy-destroys-the-original.md) | `up` on a copy of a cluster's folder destroyed the original's blobs, and a copy's backup replaced the original's | lost data | fixed |
| [ADM1](adm1-a-dropped-tenant-came-back-in-part.md) | An accepted loss brought back parts of a dropped tenant | wrong answer, deleted data returns | fixed |
| [ADM2](adm2-a-replayed-tenant-drop.md) | The replay of a tenant's drop needed no epoch | lost data | fixed |
| [ADM3](adm3-a-removal-took-the-only-copies.md) | `node remove` without `--force` took the only copies | lost data | fixed |
| [ADM4](adm4-a-loss-in-the-home-left-half-a-table.md) | A loss in the home alone left half a lookup table | lost data, wrong answer | fixed |
| [ADM5](adm5-a-rewind-brought-back-expired-events.md) | A rewind brought back expired events | deleted data returns | fixed |
| [ADM6](adm6-a-replayed-source-delete.md) | The replay of a source's `DELETE` counted events twice | wrong answer | fixed |
| [ADM7](adm7-a-drop-kept-a-condition.md) | A drop kept a delete's condition past `erase_within` | broken promise | fixed |
| [ADM8](adm8-a-forgotten-tenant-was-never-erased.md) | A tenant that a loss forgot could never be erased | broken promise | fixed |
| [ALR1](alr1-silent-kafka-broker.md) | one silent Kafka broker stalled the other brokers' partitions | stall | fixed |
| [ALR2](alr2-syslog-shippers-at-a-full-quota.md) | at a full quota, rsyslog and syslog-ng dropped every line in silence | lost data | fixed |
| [ALR3](alr3-no-notice-from-a-stand-in.md) | no notice if a rule's four ranked query nodes died with its log | missed alert | fixed |
| [ALR4](alr4-kafka-stalls-under-a-small-value-bytes.md) | under a small `value_bytes`, one long Kafka message stopped its partition | stall | fixed |
| [ALR5](alr5-kafka-siblings-of-an-oversized-event.md) | one oversized event in a Kafka message cost its good siblings | lost data | fixed |
| [ALR6](alr6-array-of-percentiles-as-a-label.md) | an array of percentiles was a label, so a rule with `for` might never fire | missed alert | fixed |
| [ALR7](alr7-second-delete-misses-a-paused-rule.md) | a delete during a long search for labels never reached a paused rule's alerts | leak | fixed |
| [ALR8](alr8-alert-test-went-by-default-limits.md) | `alert test` went by the default limits | wrong answer | fixed |
| [ALR9](alr9-one-users-delete-ended-anothers-alert.md) | Deleting one user resolved another's paused alert | wrong answer | fixed |
| [AUD3](aud3-status-left-out-a-lost-blocks-times.md) | `status` did not name the times of a lost block | broken promise | fixed |
| [BAK1](bak1-a-late-manifest-lost-its-blocks.md) | a manifest that arrived late named blocks that the next run had removed | broken promise | fixed |
| [BAK2](bak2-replays-left-the-older-table.md) | Replacements that were replayed in order left the older table | lost data, deleted data returns | fixed |
| [BAK4](bak4-a-lost-block-stopped-recovery.md) | A lost replacement's block on emptied disks stopped a recovery for good | hang | fixed |
| [BAK5](bak5-no-room-for-the-states.md) | a failed backup still filled its place, if the states had grown | broken promise | fixed |
| [BAK6](bak6-a-read-only-lock.md) | Root gave the cluster file's lock the mode 0400 | crash | fixed |
| [BAK7](bak7-hosts-restored-by-different-builds.md) | Hosts could be restored by different builds | broken promise | fixed |
| [BCK3](bck3-a-rewind-revived-a-token.md) | On a quiet cluster, a rewind revived a token that had ended | access | fixed |
| [BLK1](blk1-a-delete-missed-a-stand-in.md) | A delete by user missed the stand-in of that user's syslog line | deleted data stays | fixed |
| [BLK2](blk2-rsyslog-overlooked-a-conflict.md) | rsyslog overlooked a 409 for a line that may be new | lost data | fixed |
| [BLK3](blk3-a-quote-in-a-programs-name.md) | A quote in one program's name lost rsyslog's whole batch | lost data | fixed |
| [BRK1](brk1-range-join-dropped-pairs.md) | A join by a range dropped pairs for which its condition is true | wrong answer | fixed |
| [BRK3](brk3-partitions-merged-spellings.md) | A window's PARTITION BY merged strings that GROUP BY keeps apart | wrong answer | fixed |
| [BRK4](brk4-greatest-sorted-as-text.md) | The result of greatest or least of a field and a literal sorted as text | wrong answer | fixed |
| [BRK5](brk5-export-of-long-events-broke-off.md) | An export of a large batch of very long events broke off with "unexpected EOF" | broken promise | fixed |
| [BRK6](brk6-with-ties-dropped-ties.md) | FETCH FIRST ... WITH TIES dropped tied rows | wrong answer | fixed |
| [CHK1](chk1-a-query-outlasted-its-timeout.md) | A query outlasted its timeout while the control log was down | broken promise | fixed |
| [CHK2](chk2-sums-past-int64.md) | `sum` and `avg` rounded a field's integers past int64 | wrong answer | fixed |
| [CHK3](chk3-arithmetic-past-uint64.md) | Arithmetic rounded a stored integer past uint64 | wrong answer | fixed |
| [CI1](ci1-late-copies-pass-for-repair.md) | `TestRepairKeepsToItsRate` failed by chance | flaky test | fixed |
| [CI2](ci2-a-queue-at-a-pools-lock.md) | Batches were refused while every processor waited for a lock | needless refusal | fixed |
| [CI3](ci3-a-kept-plan-written-after-its-run.md) | A run could clear the warnings of the next run of its kept plan | wrong answer | fixed |
| [CI4](ci4-an-old-disks-stale-fragment.md) | A blob node on an old disk was ready while a blob still lacked its fragment | risk of loss | fixed |
| [CI5](ci5-the-checkers-bulk-client.md) | The checker's bulk client retried a repeat for ever | test | fixed |
| [CI6](ci6-needless-search-before-a-delete.md) | A delete by a costly pattern timed out in a search that it did not need | broken promise | fixed |
| [CI7](ci7-a-retry-had-one-second.md) | `TestRetriesCountOnceAfterAStopThatOutlastsTheKeyWindow` failed by chance | flaky test | fixed |
| [CI8](ci8-the-original-paged-before-the-drill.md) | `TestBackupsUnderLoadAndKillsRestoreExactly` failed on a stalled machine | flaky test | fixed |
| [CI9](ci9-long-requests-beside-floods.md) | Two long requests timed out under the race detector | test | fixed |
| [CI10](ci10-the-reserve-shrank-under-a-frame.md) | A log's reserve could shrink under a frame that counted on it | hang | fixed |
| [CI11](ci11-two-tests-raced.md) | Two tests raced a timer and a first batch | flaky test | fixed |
| [CI12](ci12-a-test-raced-the-moves-of-its-logs.md) | A test raced the moves of its logs | flaky test | fixed |
| [CI13](ci13-recover-failed-during-a-handover.md) | `recover` failed if it met a log that was being handed over | needless refusal | fixed |
| [CK2](ck2-repeat-takes-later-events.md) | After an accepted loss or a restore, the repeat of a drop or a delete took later events | lost data | fixed |
| [CLI1](cli1-cast-numbers-in-deletes.md) | A cast got a number past a delete's guard | wrong answer | fixed |
| [CLI2](cli2-salvage-strips-good-labels.md) | A salvaged Loki entry lost good labels and metadata | wrong answer | fixed |
| [CLI3](cli3-ascii-classes-in-deletes.md) | A delete by `[[:alpha:]]` took names with accents | lost data | fixed |
| [CLI4](cli4-one-line-refuses-a-request.md) | One oversized line of NULs lost a whole Loki or OTLP request | lost data | fixed |
| [CLI5](cli5-delete-refused-its-own-repeat.md) | `shardlog delete --key` refused its own repeat | broken promise | fixed |
| [CM8](cm8-a-restart-forgot-a-late-upload.md) | A blob node that restarted forgot a late upload | security | fixed |
| [CNX1](cnx1-a-filtered-file-counted-twice.md) | a file with times counted twice once it was filtered | wrong answer | fixed |
| [CNX2](cnx2-one-dated-line-hid-a-copy.md) | one dated line hid a file's copy | wrong answer | fixed |
| [CNX3](cnx3-a-file-gained-its-own-events.md) | a file that was added to itself counted twice | wrong answer | fixed |
| [CNX4](cnx4-an-interrupted-again-was-never-sent.md) | an interrupted `send --again` was never sent | lost data | fixed |
| [CNX6](cnx6-a-dated-banner-refused-later-logs.md) | a banner with dates refused every later log | broken promise | fixed |
| [CNX7](cnx7-an-export-waited-for-a-paused-node.md) | an export waited a day for a paused query node | hang | fixed |
| [CNX8](cnx8-a-known-file-at-the-quota.md) | at the quota of sources a known file was not resumed | broken promise | fixed |
| [CNX9](cnx9-a-large-batch-could-not-be-exported.md) | No event of a large batch could be exported from a small node | broken promise | fixed |
| [CNX10](cnx10-a-thinned-log-counted-twice.md) | a file with equal rows counted twice once it was thinned | wrong answer | fixed |
| [CON1](con1-binary-numerics.md) | Binary numerics lost their decimal point | wrong answer | fixed |
| [CON2](con2-replacement-takes-later-batches.md) | A replacement that answers showed as done later took batches that were acknowledged after it | lost data | fixed |
| [CON3](con3-repartitioning-forgets-a-sources-delete.md) | Repartitioning forgot a source's DELETE, so offsets counted twice | wrong answer | fixed |
| [CON4](con4-kafka-backlog-dated-today.md) | `kafka` dated a backlog's events today if their time was null | wrong answer | fixed |
| [CON5](con5-kafka-objects-on-one-line.md) | `kafka` saved several objects on one line as one error | broken promise | fixed |
| [CON6](con6-kafka-stalls-at-field-names.md) | A message that passed `field_names` stopped its partition for good | hang | fixed |
| [CON8](con8-a-new-field-ended-a-tail.md) | A field in another case ended a tail | broken promise | fixed |
| [CON9](con9-uuids-compared-as-text.md) | A literal beside a uuid was compared as text | lost data | fixed |
| [CON10](con10-set-local-in-a-script.md) | `SET LOCAL` among statements that were sent together did nothing | wrong answer | fixed |
| [CON11](con11-parameter-of-no-type.md) | asyncpg could not compare a field of two types with a parameter | broken promise | fixed |
| [CON12](con12-arrays-and-intervals-in-text.md) | psycopg misread arrays and intervals | wrong answer | fixed |
| [CON13](con13-columns-fixed-by-one-run.md) | A statement that psycopg had prepared kept failing with `0A000` | broken promise | fixed |
| [CON15](con15-a-quota-refused-a-replacements-repeat.md) | A quota refused a saved replacement's repeat | broken promise | fixed |
| [CON16](con16-kafka-otlp-not-mended.md) | `kafka` left out OTLP records that HTTP mends | broken promise | fixed |
| [COR1](cor1-every-disk-emptied.md) | `status` was green with every block lost | broken promise | fixed |
| [COR2](cor2-replacement-strikes-after-a-refused-repeat.md) | A held replacement struck after its repeat was refused | lost data | fixed |
| [COR3](cor3-held-drop-takes-a-later-replacement.md) | A held drop or delete took a replacement that was acknowledged after it was sent | lost data | fixed |
| [COR4](cor4-ready-beside-a-hung-disk.md) | One hung disk kept restarted peers from being ready | hang | fixed |
| [COR5](cor5-deletes-are-not-progress.md) | Deletes passed for a stalled supplier's progress | hang | fixed |
| [COR6](cor6-a-stalled-node-stopped-a-sender.md) | A stalled node's refusal stopped the sender of a source that had begun again | availability | fixed |
| [DRV5](drv5-a-label-was-sought-in-another-spelling.md) | An unrelated delete resolved alerts whose labels were times, arrays or numerics | wrong answer | fixed |
| [CAP2](cap2-tokens-filled-the-log-disks.md) | Tokens filled the log disks, and dropping their tenants freed nothing | hang | fixed |
| [DSK1](dsk1-long-field-names-wedged-the-log-disks.md) | Batches with long field names wedged the log disks | hang | fixed |
| [DSK2](dsk2-the-reserve-was-not-taken-back.md) | The reserve was not taken back after a rewrite | hang | fixed |
| [DSK3](dsk3-a-full-sequencer-kept-its-logs.md) | A sequencer without room for removals kept its logs | hang | fixed |
| [FLO1](flo1-scaled-percentile-expands.md) | One negative value took a percentile past twice the memory | crash | fixed |
| [FLO2](flo2-last-sort-ignores-the-deadline.md) | A percentile worked on for seconds after its timeout | broken promise | fixed |
| [FLO3](flo3-a-view-over-long-text.md) | Repeating LIKE queries over long text took a query node far past its memory | broken promise | fixed |
| [FLO4](flo4-one-identity.md) | Two different repeating queries shared one view | wrong answer | fixed |
| [FNC1](fnc1-current-view-of-old-logs.md) | A current control view opened the fence to logs that were rolled back | lost data | fixed |
| [FNC2](fnc2-old-loss-opened-the-fence.md) | A loss that was accepted before the upgrade left a snapshot without a fence | lost data | fixed |
| [FNC3](fnc3-ingest-nodes-asked-too-early.md) | Logs that were rolled back resumed, though an ingest node that saw more answered | wrong answer | fixed |
| [FNC4](fnc4-refused-claims-unreported.md) | Claims that the store refused went unreported | silent loss of a safeguard | fixed |
| [FNC6](fnc6-a-fenced-cluster-took-deletes.md) | A fenced cluster acknowledged deletes | deleted data returns | fixed |
| [FNC7](fnc7-claims-counted-as-a-backlog.md) | The fence's claims looked like a backlog of the retention workers | broken promise | fixed |
| [FS3](fs3-a-file-without-an-outline.md) | an edit of a file that d33a325 had sent counted twice | wrong answer | fixed |
| [FNL1](fnl1-a-compactor-stays-degraded.md) | A compactor stayed degraded after a split had healed | broken promise | fixed |
| [FUL1](ful1-a-delete-on-full-log-disks.md) | A delete was refused on full log disks | hang | fixed |
| [FXA1](fxa1-uuid-parameters.md) | A parameter beside a uuid could not be prepared | broken promise | fixed |
| [FXA2](fxa2-weights-in-listing-subqueries.md) | Weights repeated the rows of subqueries that only list | wrong answer | fixed |
| [FXA3](fxa3-grouped-uuids-as-text.md) | A grouped uuid could not be made text | broken promise | fixed |
| [FXA4](fxa4-scalars-beside-dotted-names.md) | A dotted name hid another table's field | wrong answer | fixed |
| [FXA5](fxa5-weights-where-nothing-repeats.md) | Weighted statements were refused though nothing repeated | broken promise | fixed |
| [FXA6](fxa6-numeric-arrays-lose-zeros.md) | Arrays of `numeric` lost their final zeros | broken promise | fixed |
| [FXA7](fxa7-added-scope-ends-a-group.md) | An expiring token that added a scope to a lasting group ended all of its rights | broken promise | fixed |
| [FXA8](fxa8-text-joined-with-json.md) | Text joined with a JSON object was NULL | wrong answer | fixed |
| [FXA9](fxa9-uuids-in-stored-derived-fields.md) | A stored derived field was refused after the upgrade | broken promise | fixed |
| [FXA10](fxa10-sorted-status-codes.md) | A rule that sorted status codes was refused | broken promise | fixed |
| [FXA11](fxa11-preparing-by-derived-fields.md) | A derived field of grouping keys could not be prepared | broken promise | fixed |
| [FXA12](fxa12-long-string-in-a-list.md) | An oversized string within an OTLP array lost the whole request | lost data | fixed |
| [FXB1](fxb1-a-removed-dead-target-silenced-its-rule.md) | A removed, dead target silenced its rule | broken promise | fixed |
| [FXB2](fxb2-an-undelivered-end-stopped-erasure.md) | An undelivered end stopped erasure | deleted data returned | fixed |
| [FXB4](fxb4-two-moves-in-one-zone.md) | With five replicas, two moves in one zone weakened a log | hang | fixed |
| [FXB5](fxb5-a-removal-took-a-logs-only-copy.md) | `node remove` took out the only current copy of a log | lost data | fixed |
| [FXB6](fxb6-no-notice-after-a-second-power-cut.md) | No notice after a power cut soon after a start | broken promise | fixed |
| [GRP1](grp1-frozen-state-shares-groups.md) | A frozen control state shared its groups with the live one | crash | fixed |
| [IDS1](ids1-ids-of-many-datasets.md) | the ids of many datasets took log nodes past their budgets | crash | fixed |
| [IDS2](ids2-ids-count-twice-after-a-restore.md) | Documents with an `_id` counted twice after the restore of a backup that was taken under load | wrong answer | fixed |
| [IDS4](ids4-repeats-are-refused-at-a-quota.md) | At a quota, saved documents and spans that came in another request were told 422 | false refusal | fixed |
| [INP1](inp1-rsyslog-loses-lines.md) | rsyslog lost lines while the ingest node restarted, and all lines in its default mode | lost data | fixed |
| [INP2](inp2-a-joined-or-cut-file-counts-twice.md) | a joined or cut file counted twice, if it was joined in place or its lines repeat | wrong answer | fixed |
| [INP3](inp3-search-misses-escaped-words.md) | `search` missed words in arrays and in spans' events | wrong answer | fixed |
| [INP4](inp4-thousands-read-as-fractions.md) | With semicolons, 1.234 was read as a fraction | wrong answer | fixed |
| [INP5](inp5-stray-quotes-swallow-rows.md) | two stray quotes in a TSV swallowed the rows between them | lost data | fixed |
| [INP6](inp6-totals-and-titles-saved.md) | Rows of totals, and titles above a TSV, were saved | wrong answer | fixed |
| [INP7](inp7-times-replaced-in-silence.md) | A file's times gave way to the time of arrival in silence | wrong answer | fixed |
| [INP9](inp9-growing-saved-half-a-line.md) | `--growing` saved half a line | wrong answer | fixed |
| [INP10](inp10-polars-arrow-file-refused.md) | An Arrow file from Polars was refused as cut short | broken promise | fixed |
| [INP11](inp11-archives-read-as-text.md) | A tar.gz was saved as text, and xz and bzip2 were refused for a wrong cause | wrong answer | fixed |
| [INP12](inp12-a-log-of-crs-was-one-event.md) | A log with only CRs became one event, and amounts became text, in silence | wrong answer | fixed |
| [KEE1](kee1-a-replay-took-a-finished-replacement.md) | A lost delete's repeat took the rows of a replacement that the recovery had finished | lost data | fixed |
| [KEE3](kee3-a-replay-took-batches-from-before-finalize.md) | After an upgrade in a replay period, a repeat took the batches from before `finalize` | lost data | fixed |
| [KEE4](kee4-a-tenants-replayed-drop-took-later-events.md) | A tenant's drop under a UUIDv7 from before a restore took later events | lost data | fixed |
| [KEE5](kee5-restore-refused-a-new-disk.md) | `restore` refused a new ext4 disk | needless refusal | fixed |
| [KN1](kn1-a-tiny-file-counts-twice-once-joined.md) | a file of up to four events counted twice once it was joined to another | wrong answer | fixed |
| [KN2](kn2-edited-copies-that-race.md) | two edited copies that were sent at once were both saved | wrong answer | fixed |
| [KN5](kn5-idle-files-are-forgotten.md) | at the quota of sources idle files were forgotten, and then counted twice | wrong answer | fixed |
| [KN6](kn6-a-column-changed-its-type.md) | A column's type changed between sends | wrong answer | fixed |
| [KN6](kn6-a-grown-csv-changes-a-columns-type.md) | a CSV that grew changed a column's type between runs | wrong answer | fixed |
| [KN7](kn7-a-millisecond-is-no-identity.md) | A second request with the same bytes was acknowledged and not saved, for a time in milliseconds | lost data | fixed |
| [KN9](kn9-joins-of-weights.md) | A join of two weighted datasets multiplied the weights | wrong answer | fixed |
| [KN10](kn10-bad-weights.md) | A weight that is not a whole number counted as 1 | wrong answer | fixed |
| [KN11](kn11-differences-that-only-warned.md) | Some results differed from PostgreSQL's with only a warning | wrong answer | fixed |
| [KN12](kn12-a-late-put-undid-an-overlapping-change.md) | A late `PUT` without a key undid another caller's change | wrong answer | fixed |
| [KN17](kn17-wrong-verdicts-got-out.md) | A sequencer's wrong verdicts got out | wrong answer | fixed |
| [KN18](kn18-the-runbook-can-do-harm.md) | The runbook's own steps could do harm | lost data, deleted data returns | fixed |
| [KN20](kn20-kafka-loss-without-epochs.md) | Kafka's loss of messages went unnoticed without epochs or topic ids | lost data | fixed |
| [KN22](kn22-made-tokens-outlive-their-maker.md) | Revoking someone left the tokens that they had made | security | fixed |
| [KN24](kn24-admin-token-in-backups.md) | A backup held the admin token | security | fixed |
| [KN37](kn37-a-broken-invariant-stopped-the-node.md) | A broken invariant stopped the whole log node | crash | fixed |
| [KN40](kn40-kafka-exits-in-an-outage-at-its-start.md) | `kafka` exited if either side was out at its start | broken promise | fixed |
| [KN41](kn41-a-restart-forgot-which-queries-repeat.md) | A planned restart made repeating panels new again | broken promise | fixed |
| [KN44](kn44-limits-in-force-were-not.md) | `limits_in_force` left out what small nodes lower | broken promise | fixed |
| [KN60](kn60-upgrade-from-a-real-release.md) | No test upgraded between two different builds | test | fixed |
| [KN61](kn61-coding-at-its-usual-pace.md) | Erasure coding had not been run at its usual age and size, with TLS, or across zones | gap in the tests | fixed |
| [LAT3](lat3-a-receipt-outlasted-its-note.md) | A receipt outlasted its note of what was left out, and a resend got 201 for a lost document | lost data | fixed |
| [KN72](kn72-a-late-header-got-400.md) | First tries that a paused `up` had held got 400, which senders don't retry | false refusal | fixed |
| [KN75](kn75-slices-that-reached-no-answer.md) | A planted double count in slices was missed on a busy machine | gap in the tests | fixed |
| [LED1](led1-keys-aged-while-the-home-was-down.md) | Keys aged while their dataset's home shard was down, so retries counted twice | wrong answer | fixed |
| [LED2](led2-a-tail-kept-full-disks-full.md) | A tail kept full disks full for five minutes after room was freed | hang | fixed |
| [LED3](led3-quotas-passed-through-other-nodes.md) | Quotas were passed with no race and no fault | broken promise | fixed |
| [LED4](led4-a-size-limit-refused-a-repeat.md) | A lowered size limit refused the repeat of a saved rule or dashboard | wrong answer | fixed |
| [LED5](led5-a-retry-through-full-disks.md) | A batch that was retried through a spell of full disks counted twice | wrong answer | fixed |
| [SND2](snd2-a-saved-request-needed-room.md) | At a full quota, the repeat of a syslog daemon's saved request was refused | broken promise | fixed |
| [SND4](snd4-stand-ins-passed-the-rates.md) | A syslog daemon's stand-ins passed the rates uncharged | broken promise | fixed |
| [SND5](snd5-a-bad-entry-passed-the-rates.md) | An equal push with one bad entry passed the rates uncharged | broken promise | fixed |
| [THR2](thr2-an-equal-bulk-was-charged-twice.md) | With `keep`, an equal `_bulk` with an item past `field_names` got 429 at every try | needless refusal | fixed |
| [THR4](thr4-stand-ins-were-dropped-in-silence.md) | Stand-ins that were taken for a retry were dropped with no report | broken promise | fixed |
| [THR5](thr5-a-waived-request-passed-a-quota.md) | At a full quota, an equal request that was new was saved as its equal's key expired | broken promise | fixed |
| [HLD1](hld1-a-dropped-datasets-keys-aged.md) | A dropped dataset's keys aged while another shard was down, so its events returned | deleted data returns | fixed |
| [HLD2](hld2-ids-aged-while-their-new-batch-failed.md) | Ids aged while their new batch failed, so documents counted twice | wrong answer | fixed; the rest is a limit |
| [HLD3](hld3-a-repeat-waited-for-a-shard-that-was-left.md) | A Loki or OTLP repeat waited for a shard that its dataset had left, so deleted events returned | deleted data returns | fixed |
| [AUD2](aud2-a-repeat-held-off-by-its-own-debt.md) | A repeat was held off by its own debt until it counted twice | wrong answer | fixed |
| [AUD4](aud4-quotas-after-a-pause-or-restart.md) | Quotas were passed through a node that had been paused or restarted | broken promise | fixed |
| [AUD5](aud5-a-late-repeat-got-no-receipt.md) | A request past its life gets 503 although its key is known | broken promise | partly fixed |
| [AUD1](aud1-saved-slices-aged-on-full-disks.md) | A sliced `_bulk` that was retried through full disks counted twice | wrong answer | fixed |
| [AUD6](aud6-no-removal-of-a-dashboard-on-full-disks.md) | On full log disks a dashboard or a rule could not be deleted | broken promise | fixed |
| [LED6](led6-a-half-done-delete-outlived-a-replacement.md) | A half-done delete took events that were sent after a later replacement | lost data | fixed |
| [LST2](lst2-a-replay-forgot-a-source-while-stamps-trailed.md) | A replayed DELETE forgot a source that had resumed while stamps trailed | wrong answer | fixed |
| [LST4](lst4-a-replay-took-batches-after-an-old-backup.md) | A replay took batches from before `finalize` if the backup was over a few seconds old | lost data | fixed |
| [O2, O3, O4, O5, A18](o2-outages-that-need-an-operator.md) | Outages that the runbook could not end | hang | fixed |
| [OPR2](opr2-a-rewind-hid-a-lost-drop.md) | After a rewind, an accepted loss brought a dropped tenant back | deleted data returns, access | fixed |
| [OPR4](opr4-a-restore-gave-up-on-slowdown.md) | A restore into S3 gave up on SlowDown | needless refusal | fixed |
| [OPR5](opr5-late-expiry-was-blamed-on-clocks.md) | `recover` blamed the clocks for time whose record was lost | misleading message | fixed |
| [OPS3](ops3-lookup-table-with-neither-version.md) | After an accepted loss, a lookup table had neither version | lost data, wrong answer | fixed |
| [OPS4](ops4-joined-host-never-starts.md) | A joined host never started again once one of its nodes was removed by the API | crash | fixed |
| [OPS5](ops5-copy-of-a-restored-folder.md) | A copy of a restored folder deleted the original's blobs in S3 | lost data | fixed |
| [OPS6](ops6-muted-alerts-were-never-sent.md) | Alerts that fired while muted were never sent | broken promise | fixed |
| [OPS7](ops7-root-locks-the-service-out.md) | `node remove` as root locked a host out of its cluster file | crash | fixed |
| [OPS8](ops8-joined-certificate-not-renewed.md) | `certs` did not renew a joined host's certificate | broken promise | fixed |
| [OPS9](ops9-added-role-takes-used-ports.md) | Adding a role to `--join` gave it another node's ports | broken promise | fixed |
| [OPS10](ops10-export-came-back-with-other-times.md) | An export came back with other times | wrong answer | fixed |
| [OPS11](ops11-wide-exports-refused.md) | `send` refused the exports of wide datasets | broken promise | fixed |
| [OPS12](ops12-replace-names-no-epoch.md) | `send --replace` did not name the epoch | broken promise | fixed |
| [OPS13](ops13-cut-off-restore-passes-for-whole.md) | A host whose restore was cut off passed for restored | broken promise | fixed |
| [OPS14](ops14-copy-with-linked-folders.md) | A copy of a folder whose blob folders were links destroyed the original | lost data | fixed |
| [OPS15](ops15-two-restores-shared-positions.md) | Two restores of one backup gave out the same positions | broken promise | fixed |
| [OPS16](ops16-a-failed-backup-filled-its-place.md) | A failed backup filled its place for good | broken promise | fixed |
| [OPS17](ops17-verify-passed-over-older-backups.md) | `--verify` passed over older backups | broken promise | fixed |
| [OPS18](ops18-a-restore-cut-an-erasure-short.md) | A restore cut a delete's erasure short | deleted data returns | fixed |
| [OPS19](ops19-a-replay-got-past-a-delete-by-time.md) | A replay got past a delete by time | deleted data returns | fixed |
| [OPS20](ops20-an-upgrade-ended-a-guard.md) | An upgrade ended the guard against replayed deletes | lost data | fixed |
| [OPS21](ops21-a-salvaged-call-struck-again.md) | A salvaged replacement struck again | lost data | fixed |
| [OUT1](out1-another-applications-token.md) | Another application's token signed a person in | security | fixed |
| [OUT2](out2-withdrawn-key.md) | A withdrawn signing key went on working | security | fixed |
| [OUT3](out3-old-id-token.md) | A revoked person signed in again with an old ID token | security | fixed |
| [OUT4](out4-restored-kafka-skipped.md) | After Kafka was restored from a copy, `kafka` skipped messages in silence | lost data | fixed |
| [OUT5](out5-parquet-half-floats-as-hex.md) | Parquet's FLOAT16 was saved as hex text | wrong answer | fixed |
| [OUT6](out6-a-late-known-closed-a-later-page.md) | A late known closed the page for a later outage | broken promise | fixed |
| [OUT7](out7-one-cluster-resolved-anothers-page.md) | One cluster resolved another's PagerDuty alert | broken promise | fixed |
| [OUT8](out8-namesakes.md) | A namesake ended a person's sessions | security | fixed |
| [OUT9](out9-tiered-topic-never-read.md) | `kafka` never read a tiered topic of Kafka 3.6 or 3.7 | hang | fixed |
| [OUT10](out10-damaged-lz4-took-all-memory.md) | One flipped bit in an LZ4 Parquet file crashed `send` | crash | fixed |
| [OUT12](out12-large-float-does-not-match.md) | A large float from the PostgreSQL port did not match its own event | wrong answer | fixed |
| [PAG1](pag1-old-range-in-sql.md) | An edited statement ran over an old range | wrong answer | fixed |
| [PAG2](pag2-old-range-in-explore.md) | With Live off, a new search counted an old range | wrong answer | fixed |
| [PAG3](pag3-namesake-panel-replaced.md) | Saving one panel overwrote another of the same title | lost data | fixed |
| [PAG4](pag4-made-up-title-stays.md) | A changed panel kept its made-up title | wrong answer | fixed |
| [PAG5](pag5-delete-takes-unseen-panels.md) | Deleting a dashboard took a colleague's panels that it never showed | lost data | fixed |
| [PAG7](pag7-silence-not-shown.md) | A firing alert looked the same once it was silenced | broken promise | fixed |
| [PAG8](pag8-ratio-drawn-as-count.md) | The page of a ratio rule drew another figure | wrong answer | fixed |
| [PAG9](pag9-unknown-keys-dropped.md) | Saving a dashboard dropped keys that the page doesn't know | lost data | fixed |
| [PAG10](pag10-back-loses-an-edit.md) | Back threw away an edit of a rule | lost data | fixed |
| [PAG11](pag11-bounds-of-the-wrong-type.md) | Some comparisons in the search box matched nothing | wrong answer | fixed |
| [PAG12](pag12-trace-without-logs.md) | A trace opened from a span had no logs in the demo | broken promise | fixed |
| [PAG13](pag13-silence-of-a-null-group.md) | Silencing an alert whose group is NULL silenced the whole rule | missed alert | fixed |
| [PAG14](pag14-pausing-shows-older-figures.md) | Pausing a rule put older figures on its page | wrong answer | fixed |
| [PAG15](pag15-cut-empties-tail.md) | A short network cut emptied Live tail, and skipped events | wrong answer | fixed |
| [PAG16](pag16-derived-column-in-tail.md) | A derived field's column was blank in Live tail | wrong answer | fixed |
| [PQT1](pqt1-wide-deltas-in-parquet.md) | Some 32-bit integers in Parquet were read wrongly | wrong answer | fixed |
| [PRB2](prb2-a-reload-of-expired-events-got-201.md) | A reload after retention was lengthened got 201, and the dataset stayed empty | lost data | fixed |
| [DRV4](drv4-a-drop-missed-shards-outside-the-read-set.md) | After a drop, a new load was refused if its earlier shards had left the read set | lost data | fixed |
| [PRB4](prb4-a-load-after-two-drops-was-refused.md) | After two drops, a new load of a once partitioned dataset was mostly refused | lost data | fixed |
| [PRB7](prb7-a-recurring-refused-line-had-one-stand-in.md) | With `"equal_requests": "keep"`, a refused syslog line that recurred had one stand-in | lost data | fixed |
| [PRQ1](prq1-a-misread-file-looks-new.md) | A Parquet file that an earlier release misread is saved again | wrong answer | a limit |
| [PRQ2](prq2-seconds-met-elsewhere-first.md) | A parameter that was first met elsewhere still missed events in `to_timestamp` | wrong answer | fixed |
| [PRQ3](prq3-a-later-groups-codec.md) | A later row group's LZ4 went unchecked | crash | fixed |
| [PRL1](prl1-a-handover-made-ids-look-young.md) | After a change of partitions, ids aged while their retry failed | wrong answer | fixed |
| [PRL2](prl2-a-stall-for-each-failing-retry.md) | Each failing retry appended a record to every shard of its dataset | cost | fixed |
| [PRM1](prm1-replacement-never-ends-on-slow-disks.md) | On slow log disks, a replacement of a dataset with several partitions never ended | hang | fixed |
| [RCV1](rcv1-finishing-a-delete-took-later-events.md) | Finishing a delete ignored `acknowledged`, and took later events | lost data | fixed |
| [RCV2](rcv2-a-place-that-filled-at-the-manifest.md) | a place that filled at the manifest stayed full | broken promise | fixed |
| [RCV3](rcv3-acknowledged-was-refused-for-older-events.md) | `acknowledged` was refused for events that d33a325 saved | needless refusal | fixed |
| [RCV4](rcv4-a-repeated-delete-refused-every-batch.md) | After a repeat with `acknowledged`, a dataset refused every batch | needless refusal | fixed |
| [RCV5](rcv5-new-calls-were-taken-for-replays.md) | Calls from after a rollback were refused as replays | needless refusal | fixed |
| [RCV6](rcv6-retyped-or-repeated-excerpts.md) | two kinds of small excerpt were still saved twice | wrong answer | fixed |
| [RCV7](rcv7-a-paused-tail-still-missed-events.md) | A tail that was 100 s behind still missed events | lost from a tail, and counted | fixed |
| [RCV8](rcv8-a-grown-csv-changed-type.md) | a CSV that d33a325 had begun, and that had grown, was saved with two types | wrong answer | fixed |
| [RCV9](rcv9-started-was-refused.md) | `?started=true` got 400 | broken promise | fixed |
| [REC1](rec1-stale-definitions.md) | A repeating query went by replaced definitions | wrong answer | fixed |
| [REC2](rec2-an-export-by-old-definitions.md) | An export selected by definitions older than its positions | wrong answer | fixed |
| [REC3](rec3-a-tail-gave-expired-events.md) | A tail gave events that retention had deleted | deleted data returns | fixed |
| [REC4](rec4-old-values-at-new-positions.md) | A rule reported old values at new positions | wrong answer | fixed |
| [REC5](rec5-unreachable-is-not-lost.md) | A partition raised `missing_blocks` | broken promise | fixed |
| [RET1](ret1-an-old-route-to-a-dead-shard.md) | Retries followed an old route to a dead shard, so events returned or counted twice | deleted data returns, wrong answer | fixed |
| [REV2](rev2-an-idle-log-resumes-on-old-disks.md) | an idle log resumed on disks that other logs showed to be old | lost data | fixed |
| [REV3](rev3-slow-nodes-failed-coded-reads.md) | A coded blob could not be read from nodes that were only slow | broken promise | fixed |
| [RIP1](rip1-a-purge-began-its-listings-anew.md) | After an accepted loss, a dropped tenant was never erased from a slow store | broken promise | fixed |
| [RIP2](rip2-one-datasets-search-stood-for-anothers.md) | A failing rule's alerts were resolved after a search that had failed in their dataset | wrong answer | fixed |
| [RIP3](rip3-a-deletes-copies-were-unchecked-after-the-period.md) | After `--end-replays`, the repeat of a delete that its home had kept took later events | lost data | fixed |
| [SND6](snd6-an-opaque-keys-repeat-after-the-period.md) | After `--end-replays`, a delete's repeat under an opaque key took later events | lost data | fixed |
| [RUN1](run1-a-rewind-undid-a-right-expiry.md) | A rewind undid an expiry from before the leap | deleted data returns | fixed |
| [RUN2](run2-a-rewind-left-labels-in-the-future.md) | After a rewind, deletes missed the labels that wrong clocks had dated | broken promise | fixed |
| [SHP3](shp3-array-of-approximate-percentiles.md) | an array of `approx_percentile` was a label, so a rule with `for` might never fire | missed alert | fixed |
| [SHP4](shp4-array-chosen-by-a-percentile.md) | an array of names that a percentile ordered or filtered vanished from its alert | missed alert | fixed |
| [SHP5](shp5-another-columns-filter.md) | A rule's chart applied another column's `FILTER` | wrong answer | fixed |
| [SHP6](shp6-bad-json-beside-good.md) | some bad events in a Kafka message cost their good siblings | lost data | fixed |
| [SHP7](shp7-a-replacement-with-half-a-line.md) | `send --replace` saved half a line | wrong answer | fixed |
| [SHP8](shp8-time-formats-dropped-zones.md) | `--time-format` dropped some zones | wrong answer | fixed |
| [SHP9](shp9-types-told-ahead.md) | asyncpg got numbers and booleans as strings, and couldn't prepare `tags && $1` | wrong answer | fixed |
| [ARR1](arr1-elements-that-were-passed-on.md) | asyncpg got an array's numbers as strings once they were passed on | wrong answer | fixed |
| [SHP10](shp10-a-repeats-claim-is-no-lost-block.md) | a repeat's claim on forgotten ids passed for a lost block | wrong answer | fixed |
| [SHP11](shp11-one-good-record.md) | the only good record of a long OTLP message in Kafka became text | lost data | fixed |
| [SND3](snd3-seconds-as-a-numeric.md) | `to_timestamp($1)` missed the events at its time | wrong answer | fixed |
| [SQL1](sql1-deletes-in-doubt.md) | A delete took events for which a query only warned | lost data | fixed |
| [SQL2](sql2-times-in-strings.md) | Times in strings were misordered without a warning | wrong answer | fixed |
| [SQL3](sql3-names-of-objects.md) | A nested object's name was bound to another dataset | wrong answer | fixed |
| [SQL4](sql4-casts-of-derived-fields.md) | A derived field lost its cast | wrong answer | fixed |
| [SQL5](sql5-unseen-definitions.md) | A node refused a derived field's statement until another query had run | broken promise | fixed |
| [SQL6](sql6-long-sums-of-intervals.md) | A sum of intervals past 292 years was NULL | wrong answer | fixed |
| [SQL7](sql7-weights-in-subqueries.md) | Weights stopped at a subquery with LIMIT or OFFSET | wrong answer | fixed |
| [SQL8](sql8-minus-and-concat-of-json.md) | `-` and `\|\|` did not read an event's JSON | wrong answer | fixed |
| [STL1](stl1-a-finished-delete-waited-for-an-old-shard.md) | A finished delete's repeat waited for a shard that its dataset had left | lost data | fixed |
| [STL2](stl2-a-slow-senders-batches-look-earlier.md) | A delete's repeat took later batches from a sender whose clock was behind | lost data | fixed |
| [STO1](sto1-returning-nodes-delete-kept-events.md) | Blob nodes that returned after an accepted loss deleted the events that it had kept | lost data | fixed |
| [STO2](sto2-stale-copies-prevent-a-salvage.md) | A stale blob node's copies kept a dataset from being salvaged, and were then deleted | lost data | fixed |
| [STO3](sto3-zone-lost-during-a-move.md) | A zone that was lost while logs moved within it stopped them | hang | fixed |
| [STO4](sto4-lone-fragment-is-no-block.md) | Ruined coded blocks never counted as missing | broken promise | fixed |
| [STO5](sto5-hung-supplier.md) | A node whose writes hung held up repair | hang | fixed |
| [STO6](sto6-repair-before-conversion.md) | Replacing full disks in turn destroyed coded blobs | lost data | fixed |
| [STO7](sto7-added-host-frees-no-room.md) | A tenth node freed no room on nine full ones | broken promise | fixed |
| [STR1](str1-late-try-extends-a-restarted-source.md) | A late try extended a source that had begun again | deleted data returns, and lost data | fixed |
| [STR3](str3-zone-and-a-host.md) | Coded history did not outlast a zone and a restart | broken promise | fixed |
| [STR4](str4-cut-link-stops-repair.md) | One cut link held up repair | hang | fixed |
| [STR5](str5-a-tail-gave-a-dropped-datasets-events.md) | A tail gave a dropped dataset's events | deleted data returns | fixed |
| [TA1](ta1-writes-in-flight-use-up-the-reserve.md) | Writes in flight used up a log node's reserve | hang | fixed |
| [TEA1](tea1-hidden-definitions-in-errors.md) | Error messages showed a limited token a hidden dataset's derived fields | security | fixed |
| [TEA2](tea2-weights-as-text.md) | A rule passed over weights that were written as text | wrong answer | fixed |
| [TEA3](tea3-alert-test-took-an-interval-for-a-label.md) | alert test took an interval for a label | wrong answer | fixed |
| [TEA4](tea4-a-paused-rule-kept-erased-labels.md) | A paused rule kept a deleted user's label | deleted data returned | fixed |
| [TEA5](tea5-a-restart-held-back-an-unknown.md) | A restart held back an unknown after its silence | wrong answer | fixed |
| [TEA6](tea6-lasting-rights-through-a-group.md) | An expiring token gave lasting rights through a group | security | fixed |
| [TEA7](tea7-no-notice-from-a-standby.md) | No notice came if the evaluator was lost with the log | wrong answer | fixed |
| [TEA8](tea8-rules-stopped-while-query-nodes-ran.md) | Rules stopped while other query nodes served | wrong answer | fixed |
| [TEA9](tea9-a-label-found-in-another-dataset.md) | A deleted label stayed if another dataset had it | broken promise | fixed |
| [TEA10](tea10-parts-of-secrets-in-replies.md) | Replies showed parts of targets' secrets | security | fixed |
| [TEA11](tea11-a-namesake-showed-what-was-hidden.md) | A rule's namesake showed what was hidden | security | fixed |
| [TEA12](tea12-a-delete-elsewhere-erased-a-history.md) | A delete elsewhere erased an edited rule's history | lost data | fixed |
| [TEA13](tea13-computed-items-of-distinct.md) | A computed number in SELECT DISTINCT was no label | wrong answer | fixed |
| [TEA14](tea14-a-slow-alertmanager-got-no-repeats.md) | A slow Alertmanager got no repeats | broken promise | fixed |
| [TEA15](tea15-groups-add-up-by-order.md) | Whether groups added up depended on their names | broken promise | fixed |
| [TEA16](tea16-a-paused-rules-put-ran-its-query.md) | The PUT of a paused rule ran its query | broken promise | fixed |
| [TEA17](tea17-no-end-of-a-deleted-rules-unknown.md) | A webhook never got the end of a deleted rule's unknown | broken promise | fixed |
| [TEA18](tea18-repeats-are-audited.md) | Each repeat of `group set` added an audit entry | broken promise | fixed |
| [TEA19](tea19-a-dead-receiver-silenced-other-rules.md) | A dead receiver silenced other rules | wrong answer | fixed |
| [TEA20](tea20-hung-receivers-held-up-others.md) | Receivers that hung held up a healthy target | broken promise | fixed |
| [TEA21](tea21-a-removed-target-got-no-end.md) | A removed target never got an alert's end | broken promise | fixed |
| [TEA22](tea22-a-false-unknown-after-a-cut.md) | A returning evaluator recorded a false unknown | wrong answer | fixed |
| [TEA23](tea23-a-try-outlived-its-connection.md) | A short cut left a PagerDuty alert open | wrong answer | fixed |
| [TEA24](tea24-alert-test-fired-across-gaps.md) | alert test showed a firing that the rule would not have had | wrong answer | fixed |
| [TJ1](tj1-a-large-state-stops-a-full-log-from-freeing.md) | A full log with a large state does not rewrite away the little that stops its removals | hang | fixed |
| [TJ2](tj2-upkeep-takes-the-room-of-a-grown-state.md) | Upkeep takes the room that the rewrite of a grown state needs | hang | fixed |
| [TRM1](trm1-a-failed-trim-was-not-made-up-for.md) | A shard at rest kept the records that a failed trim had left | leak | fixed |
| [UB1](ub1-a-stopping-node-reset-queued-connections.md) | A stopping node reset the connections in its listener's queue | test | fixed |
| [UPG4](upg4-copy-on-an-earlier-releases-mounts.md) | A copy of a folder that d33a325 last ran started on the original's disks | lost data | fixed |
| [UPG5](upg5-no-spare-fragment-fills-disks.md) | Removing a zone filled the disks with copies of blobs that had no spare fragment | broken promise | fixed |
| [UPG7](upg7-restore-again-beside-a-running-host.md) | A cut-off restore could not be made again once another host ran | broken promise | fixed |
| [W6, M8, L2](w6-true-vouch-lost-data.md) | A true vouch lost acknowledged events | lost data | fixed |
| [WP1](wp1-wrong-figures-on-the-page.md) | The web page showed wrong figures, stale states and false all-clears | wrong answer | fixed |

## Open

| Id | Bug | Kind | Status | Commit | Test | Cost |
| --- | --- | --- | --- | --- | --- | --- |
| [ZL1](zl1-no-way-back-from-a-lost-zone.md) | On crowded hosts, queries may not come back from a lost zone | hang | partly fixed | 46e6c68d | `TestManyWhoseTimeIsUpScanAFewAtATime`, `TestAQueryIsWokenOnlyByWhatItWaitsFor` and `TestAQueryWhoseBuildCannotEndInTimeIsRefusedAtOnce` in internal/query/views | Some queries get 429 that would have been answered after 15 to 25 s. A node that pauses during a long query is passed over up to 2 s later |
| [K9](k9-collapse-of-a-starved-fleet.md) | With 300 processes on 8 cores, hardly any query was answered | hang | partly fixed | 9f7fbdb | `TestALargeStarvedFleetRefusesQueriesThatWouldTimeOut`, `TestTurnsAreLimitedOnlyAfterATimeoutAndComeBack` and `TestAStatementThatEndsWithinALeaseSendsNoRenewals` in internal/query, `TestAStarvedNodeNeitherPingsOftenNorTakesSlowPeersForSilent` in internal/query/fanout, `TestWideDeletesThatDoNotFitAreRefusedAndNotLeftToTimeOut` and `TestAWideDeleteThatComesAloneIsNotRefusedForSilentShards` in internal/writer, `TestAHurriedScrubDoesNotReadMoreAsCopiesPileUp` in internal/blob/blobserver, `TestBatchesThatDoNotFitAFleetAreRefusedAndNotLeftToTimeOut`, `TestALastingOverloadIsShedAndThenForgotten` and `TestNoBatchIsRefusedWhereThatWouldNotHelp` in internal/ingest, with `TestAnOverloadThatIsSpreadOverManyNodesIsShed` there. `TestBatchesThatDoNotFitStarvedNodesAreRefusedToo` there is expected to fail | With over 48 query nodes, a query whose coordinator is short of processors takes one more round trip, and may get 429 after others of its tenant have timed out. A starved coordinator takes longer to pass over a paused node: up to 3 s in place of 0.3 s. A delete on 64 or more shards, most of which are slow or down, gets 429 if another has just begun; its record then has a new section (39), which earlier builds cannot read. With `--hurry`, a blob node with over 1,000 copies finds damage up to 14 s later. While storage is slow and a third of a tenant's senders give up, its other batches may get 429. If the cause is not the load, that lasts until a minute or two after the last such sender. |
| [NV5](nv5-scans-starve-views.md) | A tenant's scans held the memory that its views needed | hang | partly fixed | e00c70e | `TestViewsAreBuiltWhileTheirTenantsScansHoldItsShare` in internal/query, `TestUpkeepHasRoomBesideItsTenantsQueries`, `TestUpkeepHasRoomBesideSeveralTenantsQueries`, `TestTheLargestStepHasRoomBesideSeveralTenantsQueries` and `TestAStepAndASmallQueryFitBesideAnyLargeQueries` in internal/admit/budget, with `TestTheLargestStepHasRoomBesideAQueryWithARaisedLimit` there | A quarter of the working memory is kept for views' steps and an eighth for small queries, so large queries together get five eighths, not three quarters, and queue sooner. One query may be as large as before |
| [UA1](ua1-slow-after-a-cold-start.md) | Alerts are slow for over a minute after a cold start | hang | partly fixed | 3a3bd1b0 | `TestOneUnreadableShardDoesNotMoveABusyNodesWork` and `TestAStandInBuildsViewsOnlyIfASilenceLasts` in internal/query/fanout, `TestPanelsAreBuiltWithWhatAlertsBuildsLeave` in internal/admit/sched | A paused node's standby begins its builds 1.5 s later. A busy cluster takes three tries to pass over a node that can't read |
| [DP1](dp1-a-delete-stalls-panels.md) | A delete can stall a large tenant's panels | hang | partly fixed | a5e923a | `TestDeletesSpoilNoPaneThatWasBuiltWithHelp` and `TestADeleteSpoilsNoSlice` in internal/query | Views' sketches take twice the bytes, and folding up to a tenth longer |
| [UA2](ua2-late-refusals.md) | A refusal for want of memory can come after 15 s | hang | partly fixed | e875cea5 | `TestAQueryThatHasBegunIsNotRefusedWhenItSplits` in internal/query, `TestOnlyAFewOfACrowdQueueForMemory` and `TestACrowdThatLacksMemoryIsRefusedBeforeItBegins` in internal/admit/sched | While a crowd lacks memory, a new query that finds four running gets 429 at once, though it might have been served |
| [NV4](nv4-silent-shard-counts-as-empty.md) | A shard that was silent for a second counted as empty for quotas | false comfort | partly fixed | e00c70e | `TestASilentShardCountsAsItLastDid`, `TestASilentShardCountsOnANodeThatHasNotReadIt`, `TestASilentHomeCountsAsTheMostThatItCanHold`, `TestALimitHoldsAgainSoonAfterASilentShardAnswers`, `TestASilentShardStopsNoWriteThatMayBeUnderTheLimit`, and `TestTheBytesOfASilentShardCountOnANodeThatHasNotReadIt` (expected to fail), in internal/ingest | While a shard is silent, its tenants that write are surveyed every 10 s. Ingest nodes keep each shard's last answer. What was dropped from a shard goes on counting until that shard answers again. Creating or widening a dataset waits up to 10 s, and then gets 503, while the tenant's directory is silent, or other shards that might put it over a limit |
| [K8](k8-checker-under-race-on-four-cores.md) | `TestPromises` fails under `-race` on four cores | test | partly fixed | 26148cd | `taskset -c 0-3 go test -race -count=1 -run 'TestPromises$' ./test/check`, which CI runs on twelve | none |

## Closed

| Id | Bug | Kind | Status | Commit | Test | Cost |
| --- | --- | --- | --- | --- | --- | --- |
| [WH1](wh1-a-pane-between-two-stripes.md) | A pane between two stripes of a block had its view dropped | hang | fixed | | `TestAPaneBetweenTwoStripesNeedsNoRows` in internal/engine | none |
| [CK5](ck5-resent-batch-lands-above-its-delete.md) | A lost batch that is sent again lands above the delete or the drop that took it | wrong answer | fixed | 024816e | `TestALostBatchThatIsSentAgainStaysDeleted` and `TestNoBlindReplayDoesHarm` in internal/writer, `TestABackupHoldsAllThatPrecededACallInIt` in internal/backup, `TestSendersReplayBlindlyAfterAnAcceptedLoss` in test/scenario | For a key window after a rollback, batches that match a delete or a drop must name the epoch, and shippers get 503 |
| [IN1](in1-ordinary-inputs-misread.md) | Ordinary files, shippers' requests and S3's replies were misread in silence | lost data | fixed | 1919033 | `TestSendersMistakesAreMendedOrNamed` in test/contract | `send` takes 1.3 µs more for each event of NDJSON |
| [RB1](rb1-what-rounding-still-decides.md) | The last digits of a recurring decimal can still decide a tie otherwise than in PostgreSQL | wrong answer | fixed | 8ed9953 | `TestRecurringDecimalsAreCutAsInPostgreSQL` in internal/relational, with `TestRoundingDecidesNoTotalOrKey`, `TestLastDigitsDecideNoKeyOrEdge` and `TestAFloatStaysOneAboveDistinct` there, and `TestAgainstPostgreSQL/totals_that_cancel_and_keys_that_tie`, `/last_digits` and `/ties_of_floats_and_of_integers` in test/reference | a `sum` or an `avg` of quotients or decimals has a second total and a `fraction_mark` beside it, and another aggregate if it is compared and its terms may recur. That, and sorting or grouping by a quotient, took up to about twice as long over 200,000 events, and three or four times over a join or with `ROLLUP`. `ORDER BY` such a sum with `LIMIT` no longer drops groups early. Caches and saved views of these scans are computed again once. `SELECT DISTINCT … OFFSET` in a subquery may make a second scan. A returned span such as `max(ns / 1e9) - min(ns / 1e9)` has the `max` and `min` of the field beside it. |
| [FL1](fl1-percentile-cont-dropped-whole-results.md) | `percentile_cont` of arithmetic left out the whole results of fractions | wrong answer | fixed | | `TestAnInterpolatedPercentileKeepsWholeResultsOfFractions` in internal/engine | none |
| [DV1](dv1-div-rounded-the-largest-quotients.md) | `div` rounded quotients past 2^1023 | wrong answer | fixed | 160c7127 | `TestTheLargestWholeQuotientsAreExact` in internal/sql | none |
| [A5](a5-one-node-counts-as-two.md) | One blob node counted as two copies when a dead host's address led to it | lost data | fixed | c77b942 | `TestAConnectionIsMadeOnlyToTheNodeWantedAndWithItsSettings` in internal/rpc, `TestPeersAreDialledByName` in internal/node, `TestANodeDoesNotAnswerForAnother` in internal/api | the protocol is `shardlog-rpc/4` |
| [A10](a10-wrong-cluster.md) | A command went to another cluster than its flags named | lost data | fixed | 8f4d8b4 | `TestAPI/which_cluster` and `TestUpRefusesWhatItWouldIgnore` in test/contract | none |
| [A11](a11-up-deletes-a-cluster-file.md) | `up` deleted a cluster file that `plan` had written in its folder | lost data | fixed | 8f4d8b4 | `TestUpRefusesWhatItWouldIgnore` in test/contract | none |
| [B1, M3, B4](b1-m3-b4-old-lists-of-blob-nodes.md) | Writers and blob nodes acted on old lists of members, and data ended on removed nodes alone | lost data | fixed | 5ea5f5b | `TestAWriterWithAnOldListSavesOnMembers`, `TestNodesThatHaveNotReadTheListTakeNothing`, `TestNothingIsHandedOffByTheFoundingList`, `TestNoCopyIsDroppedByAnOldList`, `TestTwoRemovedNodesAcknowledgeNothingToAWriterAsOldAsThey`, `TestADrainedNodeStaysDrained` and `TestRemovedNodesHandOnWhatTheyTookBeforeTheyHeard` in internal/blob/blobserver | a blob node that starts while the control log is out takes no puts and repairs nothing until it is back; once that log has been out for 10 s, a put needs three nodes to answer instead of two; one more round trip for a writer that has not heard of a change of members; a version in every put, delete and offer |
| [B2](b2-passing-read-errors.md) | Passing read errors made nodes delete every intact copy | lost data | fixed | 073efeb | `TestPassingReadErrorsCostNoCopy` in internal/blob/blobserver | a damaged copy of a deleted object stays until the search for orphans finds it; one verdict fewer on the wire |
| [B3](b3-copies-on-stand-ins.md) | Copies on stand-ins were never rebuilt, and `status` did not wait for repair | lost data | fixed | 5ea5f5b | `TestCopiesOnStandInsAreRebuiltBeforeANodeIsReady` and `TestTheNextStepIsUnsafeUntilCopiesAreRebuilt` in internal/blob/blobserver | while a node is full, others hold the copies that it refuses, and a starting node is ready a second or two later; `status` fails until repair and hand-off are done, and a blob node with such news takes up to 0.75 s to report it |
| [B5](b5-copies-that-cannot-be-opened.md) | A copy whose file could not be opened was never noticed or repaired | lost data | fixed | 073efeb | `TestCopiesThatCannotBeOpenedAreReplaced` in internal/blob/blobserver | none |
| [B12](b12-survivor-names-collected-blocks.md) | After an accepted loss, events that the survivor did hold were unreadable, and their last copy was then collected | lost data | fixed | f2af2a1 | `TestADatasetWhoseBlocksWereCollectedIsTakenFromACheckpoint` in internal/writer, `TestOrphansAreKeptWhileAShardThatWentBackLacksABlock` in internal/retention, `TestStoredHistoryOfASalvage` in internal/shard | a new record (Salvage) and section, written only after a loss. Reconciling now needs the blob store, and lists each shard that lost records |
| [B16](b16-scrub-starts-over.md) | The scrub started over at each restart | lost data | fixed | 073efeb | `TestTheScrubGetsThroughANodeThatRestarts` in internal/blob/blobserver | one small unsynced write every 10 s during a pass |
| [CK4](ck4-backup-pruned-after-an-accepted-loss.md) | The next backup after an accepted loss pruned the only copy of what was given up | lost data | fixed | 3056e29 | `TestABackupOfRecordsThatWereGivenUpIsNotPruned` in internal/backup | after such a loss, backups fail until they are given a new place |
| [CK7](ck7-stale-retention-after-an-accepted-loss.md) | After an accepted loss, a retention that had been lengthened expired events that survived | lost data | fixed | 17da947 | `TestARetentionThatMayBeStaleIsHeldUntilSomeoneEndsTheHold` and `TestAHomeThatHasLostNothingVouchesForTheRetention` in internal/retention, `TestStoredHistoryOfAHeldRetention` in internal/shard | after an accepted loss nothing expires in the datasets whose home went back, until their retention is put again or confirmed; reconciling writes a record for each of them; sections 44 and 45 of the shard format, which earlier builds refuse |
| [CM1](cm1-short-block-in-s3-is-trusted.md) | A backup to S3 relied on a block that had been cut short | lost data | fixed | cc3b0ce | `TestABlockThatWasCutShortInABucketIsCopiedAgain` in internal/backup | none |
| [CM2](cm2-late-removal-takes-its-replacement.md) | A removal that S3 carried out late took a part of a finished backup | lost data | fixed | cc3b0ce | `TestALateRemovalTakesNoMendedBlock` and `TestAStateThatIsSupersededLeavesItsNameAlone` in internal/backup | A manifest may have the field `revisions`, and earlier builds refuse such a backup as of a newer format. Superseded states stay until the run prunes |
| [CP1](cp1-a-paused-front-sends-an-old-try.md) | A try that `host` held through a pause looked new to a node on another address | lost data | fixed | 00a4386 | `TestARequestKeepsItsDateThroughAPauseOfTheProxy` in internal/proxy | One more header from `host` to ingest nodes. Their connections are replaced every 10 minutes, or after one write if the handshake took over 250 ms. That write counts as older by the handshake, and may get 503 |
| [CQ1](cq1-a-restore-was-dated-by-trailing-stamps.md) | A restore was dated by stamps that trail, so the repeats of lost deletes and drops took later events | lost data | fixed | 9df9eba | `TestALostDeletesRepeatIsRefusedWhileStampsTrail` in test/backup, `TestALossIsDatedByTheAgreedTime` in internal/writer | A cluster file that is planned for a restore has `restores.planned`, which earlier builds refuse. If the clock of the machine that plans or restores is ahead, new deletes and drops under UUIDv7 keys are refused for that long, in datasets that have taken a batch since. Shards are reconciled after an accepted loss only once the log nodes agree on the time, which writes need too |
| [E1, S4, A8, C2](e1-s4-a8-c2-first-try-after-its-repeat.md) | The first try of a drop, a PUT or a delete struck after its repeat | lost data | fixed | 696b331 | `TestAFirstTryNeverStrikesAfterItsRepeat` in internal/writer, `TestALateFirstTryUndoesNoLaterCall` in internal/control, `TestALateDeleteSparesALaterDefinition` in internal/alert, `TestTimeAndLateTries` in test/contract | A call that changes nothing now writes a record. A call that a later one on the same thing overtakes gets 503. Commands that change things are refused on a machine whose clock is over an hour slow, as batches were. New fields in shard and control records |
| [E2](e2-drop-ignores-its-where.md) | A drop that was given a condition erased the whole dataset | lost data | fixed | 8f4d8b4 | `TestAPI/unasked` in test/contract | none |
| [E3](e3-revoking-dot-dot.md) | Revoking the token `..` dropped the tenant | lost data | fixed | 8f4d8b4 | `TestRedirectsAreNotFollowed` and `TestNamesCannotLeaveTheirPath` in client, `TestAPI/unasked` in test/contract | none |
| [E4, NP2](e4-one-odd-record.md) | One odd record made a shipper throw away its whole request | lost data | fixed | 9e55f2b | `TestOneOddRecordCostsOnlyItself` and `TestNoAttributeIsDropped` in internal/api/otlp, `TestAPI/loki` in test/contract | none |
| [E8](e8-close-hands-nothing-back.md) | `Writer.Close` that ran out of time handed back none of its batches | lost data | fixed | 8f4d8b4 | `TestCloseHandsBackWhatItGivesUpOn` in client | none |
| [E10, E13](e10-e13-statuses-through-up.md) | Through `up`, a passing failure reached shippers as one that they do not retry | lost data | fixed | 9e55f2b | `TestABrokenBodyGetsAStatusThatShippersRetry` and `TestARefusalIsPassedOnWholeOrAsOneThatIsRetried` in internal/proxy | none |
| [L1](l1-replaced-node-thaws.md) | A replaced log node that thawed voted with its old log | lost data | fixed | c77b942 | `TestAReplacedNodeThatThawsDoesNotVoteWithItsOldLog`, `TestTwoProcessesOfOneNameThatAreFrozenInTurnLoseNothing` and `TestSeedsWithChangingMembers` in internal/log/sim | one more round trip when a log node starts, and 9 bytes for each node in each frame. A node that missed the restarts of two others may have one of them recover once more |
| [L3](l3-old-clock-readings.md) | An old reading of a wrong clock made a majority with the next one, and events expired | lost data | fixed | 696b331 | `TestAnOldReadingOfAWrongClockMakesNoMajority` and `TestSeedsAgreeOnTheRightTimeOrNone` in internal/log/sim | Three more numbers in the header of each frame between log nodes |
| [L6](l6-zeroed-log-files.md) | Zeroed log files were removed without a word | lost data | fixed | c77b942 | `TestEmptiedNewestFilesAreDamageUnlessACrashCouldLeaveThem` in internal/log/wal | none |
| [L8](l8-move-undone-by-a-power-cut.md) | A voter was removed before the sequencer had synced the move | lost data | fixed | c77b942 | `TestAMoveThatTheSequencerHasNotSyncedIsNotUndone` and `TestSeedsWithChangingMembers` in internal/log/sim | a removal waits for the sequencer's own fsync |
| [L10](l10-scrub-reads-the-cache.md) | The log's scrubber reread the page cache | lost data | fixed | c77b942 | `TestScrubsAndStartsReadTheDeviceAndNotTheCache` in internal/log/wal | a scrub and a start read from the device |
| [L12](l12-huge-checkpoint.md) | A checkpoint of 4 GiB was written without an error, and could not be read | lost data | fixed | c77b942 | `TestAHugeStateIsNeverOneRecord` in internal/log/core, `TestARecordTooLargeToReadBackFailsItsBatchAndDropsNothing` in internal/log/wal | none |
| [M1](m1-majority-on-one-host.md) | While a host was down, logs put their majority on one other host | lost data | fixed | c77b942 | `TestNoLogHasAMajorityOnOneHost` in internal/log/sim, `TestReplicasNeverShareAHost` in internal/log/placement, and a check at every step of the simulator | with as many hosts as replicas, a dead host's replicas are not rebuilt until it is back or replaced, and a drain waits for that too |
| [M5, L11, L7](m5-l11-l7-old-lists-of-log-nodes.md) | Log nodes acted on an old or assumed list of members | lost data | fixed | c77b942 | `TestAnOldListMovesNoLogToARemovedNode`, `TestLogsDoNotMoveBackToRemovedFounders`, `TestAJoinedNodeOnAnEmptyDiskIsNotReadyWithoutTheList` and `TestSeedsWithChangingMembers` in internal/log/sim | a log node that starts while the control log is out serves its logs, but is not ready and moves none; two more fields in each frame |
| [M7, X1, NR2, NR3](m7-records-from-a-lost-history.md) | What was planned before an accepted loss took effect after it | lost data | fixed | f2af2a1 | `TestARecordMadeBeforeAnAcceptedLossIsRefusedAfterIt` in internal/log/logserver, `TestACopyOfALostDeleteRemovesNothing` in internal/writer, `TestAcceptedLoss` in test/scenario | an append carries a position; a trim costs one more round trip; one new section, written only after a loss |
| [NB2](nb2-remove-of-a-silent-node.md) | `node remove` could take away the last copies, or a node whose drain had been cancelled | lost data | fixed | 5ea5f5b | `TestWhenAStorageNodeMayBeRemoved` in internal/api, and `TestARemovalIsVoidIfTheDrainWasCancelled` in internal/control | removing a silent node takes three missed probes, and needs `--force` while another host is silent |
| [NB4](nb4-blob-scrub-reads-the-page-cache.md) | The scrub of blobs read only the page cache | lost data | fixed | 5a603e6 | `TestTheScrubReadsPastThePageCache` in internal/blob/blobserver | every 5 hours, a pass drops the copies that it checks from the page cache |
| [NG1](ng1-thawed-process-released-from-a-pledge.md) | A replaced log node that thawed was released from its pledge with its old log | lost data | fixed | 5bea517 | `TestAThawedProcessIsNotReleasedFromAPledgeWithItsOldLog` in internal/log/sim | a replica that is released from a pledge while it lacks entries that the holder had at its start recovers again, which needs both other voters for a round trip |
| [NJ1](nj1-thawed-process-holds-an-ended-pledge.md) | A log node recovered by a pledge that a thawed process still held, though it had ended | lost data | fixed | 8386118 | `TestAPledgeThatAThawedProcessStillHoldsRecoversNobody` and `TestAPledgeIsRefutedByAnEpochThatItsHolderNeverWon` in internal/log/sim | while one of three log nodes is dead, the restart of another always costs its logs an election |
| [NJ2](nj2-ended-pledge-and-an-empty-disk.md) | A log node recovered by an ended pledge that a thawed process held | lost data | fixed | ff98336 | `TestAPledgeThatAThawedProcessStillHoldsRecoversNoEmptyDisk`, `TestAPledgeThatAThawedProcessStillHoldsRecoversNoDiskFromBeforeIt`, `TestAPledgeThatAThawedProcessStillHoldsDoesNotOutliveTheGiversReport` and `TestSeedsWithAReplacedHolder` in internal/log/sim | while one of three log nodes is dead, a second that starts on an empty or damaged disk, or on a copy from before the death, waits for `shardlog recover --vouch`, which loses nothing. It used to resume by itself. A restart on its own disk still does. Giving or ending a pledge takes one fsync, shared by all logs, and a vote record is 12 bytes longer meanwhile |
| [NJ4](nj4-copy-at-the-root-of-a-volume.md) | A copy of a cluster's folder at the root of another volume passed for the original | lost data | fixed | a80f101 | `TestACopyAtTheRootOfAnotherVolumeIsACopy` in internal/launch | the field `born` in `DIR/folder.json` |
| [NL4](nl4-copied-backup-place.md) | A backup in a copy of a place let a rolled-back cluster replace the original's | lost data | fixed | d0d43d2 | `TestABackupInACopyOfAPlaceStandsForNoneInTheOriginal`, `TestAPlaceAndItsCopyAreUsedInTurnUntilOneIsForgotten` and `TestABackupWithoutItsOwnNoteIsGuarded` in internal/backup, `TestStoredNotesOfRuns` in internal/control | 29 bytes of control state for each run, up to 30 KB for a place; a copy of a place is refused once 1,024 runs have been made in its other copies since its own last one; the field `noted_run` in manifests, which earlier builds refuse |
| [NP1](np1-repeated-bulk-request.md) | A repeated bulk request reports items as saved that are not | lost data | fixed | cdc6b87 | `TestARepeatedBulkRequestSaysWhichItemsAreSaved` in test/contract; `TestEveryTryOfARequestTellsWhichItemsAreSaved` and `TestASiftedRequestPassesTheRatesAndIsSiftedAlikeWhenItComesAgain` in internal/api/elastic | a request that leaves events out reads each alone, and may look its key up. Its receipt holds a selection in place of a hash, and so does the message that passes a batch between ingest nodes. |
| [NP4](np4-bulk-items-and-their-neighbours.md) | Plain bulk items are refused for good because of other items' fields | lost data | fixed | cdc6b87 | `TestABulkItemIsNotRefusedForItsNeighboursFields` in test/contract; `TestEveryTryOfARequestTellsWhichItemsAreSaved` in internal/api/elastic | such an index's items are saved as several batches, with a key for each 32 items, so a query may see some before the others. They were all refused before. |
| [NQ1](nq1-note-of-a-failed-run.md) | The note of a failed backup let a rolled-back cluster replace the next one | lost data | fixed | 61fe60b | `TestTheNoteOfAFailedRunStandsForNoLaterBackup` in internal/backup | none |
| [NR9](nr9-two-backups-at-once.md) | With clocks that differ, two backups ran in one place at once, and one pruned what the other needed | lost data | fixed | 053a634 | `TestARunWhoseLeaseWasTakenDoesNotGoOn` in internal/backup | one small read at each renewal, and before each batch of removals |
| [NR13](nr13-paused-run-replaces-a-manifest.md) | A backup that was paused could put its manifest over a later run's | lost data | fixed | c853645 | `TestARunThatWasPausedReplacesNoLaterBackup` in internal/backup | one more small read in each run |
| [NR14](nr14-rolled-back-cluster-replaces-its-backups.md) | A cluster that was rolled back as a whole replaced its backups once it had run on past them | lost data | fixed | 2f77f41 | `TestARolledBackClusterNeverReplacesItsBackups` in internal/backup, `TestStoredNotesOfBackups` in internal/control | a new control record, `note_backup`, for each backup; 30 bytes of control state for each place ever backed up to; the fields `place` and `noted` in manifests, which earlier builds refuse |
| [NU1](nu1-first-try-after-a-refused-repeat.md) | A first try struck after its repeat had been refused, or its dataset dropped | lost data | fixed | e64442a | `TestAFirstTryNeverStrikesAfterItsRepeatWasRefused` and `TestALateDeleteSparesTheNextDatasetOfItsName` in internal/writer | A delete that is refused for a missing dataset or field, and a `PUT` with `"create": false` that finds nothing, now write one small record, and count against `definition_changes_per_minute` |
| [NW1](nw1-late-try-while-stamps-trail.md) | A first try that was held up for minutes struck after its repeat | lost data | fixed | 95a474a | `TestAFirstTryIsOvertakenHoweverFarStampsTrail` and `TestAnOldCallThatChangesNothingLetsNoFirstTryIn` in internal/writer, `TestADropOfATenantIsOvertakenByItsRepeatHoweverSoonOrLate` in internal/control | A try that is overtaken writes a second record before it gets 503. A new section in shard records, and a new field in the control state |
| [NW2](nw2-half-done-delete-outlives-a-drop.md) | The repeat of a half-done delete took events of the next dataset of that name | lost data | fixed | 95a474a | `TestAHalfDoneDeleteSparesTheNextDatasetOfItsName` and `TestADeleteIsWholeBesideAHalfDoneDrop` in internal/writer | A delete from several shards reads the home shard once more, and up to three times if the name was ever dropped. A new section in shard records |
| [NW3](nw3-repeat-misses-shards-that-left.md) | A delete's first try struck in shards that had left the dataset at its repeat | lost data | fixed | debac43 | `TestARepeatWithoutAKeyReachesEveryShardOfItsFirstTry` in internal/writer | One more entry in the home shard, for 2 minutes, for each condition that is deleted without a key |
| [NX2](nx2-casts-in-mistyped-deletes.md) | A delete that cast a number to a date erased everything, or nothing | lost data | fixed | 6a7f2b9 | `TestKnownFields/mistaken_deletes` in test/contract | none |
| [NY1](ny1-status-before-regained-copies-spread.md) | `status` succeeded the moment that the only copies became readable again | lost data | fixed | 8326f9e | `TestCopiesThatReadAgainAreNotSafeUntilPeersHaveThem` in internal/blob/blobserver | after read errors have passed, `status` waits for one more comparison with each peer |
| [NY2](ny2-hole-kept-for-a-moved-record.md) | After a crash on a full disk, passing read errors could make a blob node keep a hole and erase the intact record | lost data | fixed | 8326f9e | `TestAHoleIsNotPreferredWhileNeitherRecordCanBeRead` in internal/blob/volume | none |
| [NY3](ny3-three-silent-nodes-forced-out.md) | Three blob nodes that were all forced out while silent could acknowledge a writer as old as they were | lost data | fixed | c19f2ae | `TestThreeRemovedNodesAcknowledgeNothingToAWriterAsOldAsThey` in internal/blob/blobserver, `TestABatchOutlivesTheForcedRemovalOfAllItsBlobNodes` in test/scenario, `TestACompactorWithAnOldListRetiresNoInput` in internal/compactor, `TestStoredHistoryOfLists` in internal/shard, and `TestABlockThatWasPutDuringAForcedRemovalIsPutAgain` and `TestAShardThatHasLostARequireListGetsItAgain` in internal/writer | a new kind of shard record, and a few bytes in each batch's, compaction's and checkpoint's record once the members have changed; forcing a blob node out appends a record to every shard, fails until all of their logs serve, and has the writes that are under way put again |
| [RA1](ra1-loki-streams-with-one-sum.md) | A Loki request with other lines could pass as a resend | lost data | fixed | 073381a | `TestChosenStreamsDoNotPassAsARepeat` and `TestStoredKeysOfStreams` in internal/api/loki | a Loki request in protobuf is hashed twice, and takes two more reads of the log and 8 bytes for each stream |
| [RN1](rn1-late-word-of-a-lost-drop.md) | Late word of a drop that had been given up made a later restore clear the dataset | lost data | fixed | 2e314e0 | `TestLateWordOfALostDropClearsNothing` in internal/writer | After an accepted loss, reconciling writes a record for every dataset whose home went back, 64 at a time. It used to skip those of one partition without a retention. Widening a dataset whose name was dropped before asks each new shard one more question |
| [RS1](rs1-late-word-of-a-lost-drop-from-two-nodes.md) | Late word of a lost drop still cleared a restored dataset if two nodes had paused | lost data | fixed | c314ab0 | `TestLateWordOfALostDropFromTwoNodesClearsNothing` in internal/writer | Widening a dataset whose name was dropped before asks its home one more question for each new shard that has had the dataset |
| [S9](s9-other-content-passes-as-a-repeat.md) | Other content under a used key could pass as a repeat | lost data | fixed | 073381a | `TestChosenContentDoesNotPassAsARepeat`, `TestSearchedContentDoesNotPassAsARepeat` and `TestAResendAcrossAnUpgradeIsADuplicate` in internal/ingest, `TestStoredHistoryOfWholeHashes` in internal/shard, `TestAKeysContentIsComparedByItsWholeHash` in internal/control; the stored clusters in test/stored show that old keys are still known | SHA-256 over each keyed body, about 0.5 ms a megabyte. `key_reused` takes one more read of the log. A remembered key takes 24 more bytes in memory and 28 in a snapshot, so the default of `remembered_keys` is 23% lower where memory bounds it, and a backup holds about 3 million keys for each shard in place of 5. A new section in shard records; the protocol is `shardlog-rpc/5` |
| [SC1](sc1-late-settings-of-a-lost-dataset.md) | Late settings of a dataset that had been given up stayed in a shard of the next one | lost data | fixed | 0705008 | `TestLateSettingsOfALostDatasetDoNotReachTheNext` in internal/writer | Widening a dataset asks each new shard one more question, and writes one more record to each that has never had it. It does not begin until all of those answer. After an accepted loss, reconciling also writes a record for each name whose home has lost the dataset altogether |
| [SG3](sg3-repeat-refused-by-a-drop.md) | A delete struck the next dataset after a drop had made its repeat 404 | lost data | fixed | 81261f1 | `TestAFirstTryNeverStrikesAfterADropRefusedItsRepeat` in internal/writer | A delete whose dataset is dropped while it is being checked takes 2 s more to get its 404, and counts against `definition_changes_per_minute`, as other such refusals do |
| [SG4](sg4-delete-during-a-drop.md) | A delete without a key that came during a drop struck the next dataset | lost data | fixed | 395bd2f | `TestADeleteDuringADropSparesTheNextDataset` in internal/writer | A delete without a key gets 503, and must be sent again, if a drop of a dataset with several partitions ends just while it is being written |
| [SJ3](sj3-writers-stopped-after-a-recovery.md) | Go writers that had only waited out a recovery stopped for good | lost data | fixed | ce656d8 | `TestABatchThatWaitedOutARecoveryGetsANewKey` in client, `TestOnlyAnOutdatedBatchIsCalledUnsaved` in internal/ingest, `TestAnErrorSaysIfItsBatchIsUnsaved` in internal/api | One more member in an error, `unsaved` |
| [SL1](sl1-drop-answered-before-it-was-finished.md) | A drop could be answered before it was finished, and then take later batches | lost data | fixed | 759cae8 | `TestADropIsAnsweredOnlyOnceItIsFinished` and `TestAChangeIsAnsweredOnlyOnceAllShardsHaveIt` in internal/writer | The repeat of a drop or a `PUT` under a key reads the dataset's home once more |
| [SL2](sl2-delete-refused-while-another-try-had-begun.md) | A delete got 404 although another try had begun, and that took later events | lost data | fixed | f0b3da1 | `TestADeleteIsNotRefusedWhileAnotherTryMayHaveBegunIt` in internal/writer | A delete with a key gets 503 in place of its refusal if its home can't be read just then. One without a key does if what it lacked appears during its wait, and the same delete has lately been made |
| [SS1](ss1-keyless-drop-answered-while-its-twin-had-begun.md) | A drop without a key was answered while its first try had begun, and that took later batches | lost data | fixed | d6b231d | `TestADropWithoutAKeyIsAnsweredOnlyOnceItsTwinIsFinished` in internal/writer | A drop without a key that finds no dataset reads its home once more |
| [SS2](ss2-drop-struck-after-its-repeat-was-refused.md) | After a recovery, a drop was refused with "Nothing was deleted", and an earlier try then dropped the dataset | lost data | fixed | d6b231d | `TestNoTryOfADropStrikesAfterAnotherWasRefused` in internal/writer | A drop that is refused with `key_expired` after a recovery or a restore writes to each of the dataset's shards, and gets 503 instead if it can't |
| [SV1](sv1-try-struck-after-a-quota-refused-its-repeat.md) | A delete or a PUT struck after a quota or a rehearsal had refused its repeat | lost data | fixed | 538e7e7 | `TestNoTryStrikesAfterAnotherWasAnswered` and `TestNoTryOfADeleteStrikesAfterAnotherFailedItsRehearsal` in internal/writer | A `PUT` of a dataset that gets `quota_exceeded` takes 2 s longer and writes a record. So does a delete that gets `quota_exceeded`, `query_too_large` or `numeric_overflow`, which also counts against `definition_changes_per_minute`. Without a key that delete gets 503 instead for up to 2 minutes after the same one was made |
| [SV2](sv2-try-strikes-after-a-429.md) | A try that was held up struck after its repeat got 429 | lost data | fixed | 890e24a | `TestNoTryOfADeleteStrikesAfterAnotherWasOverARate`, `TestNoTryStrikesAfterAnotherWasAnswered`, `TestA429VoidsTheCopiesForShardsThatHaveLeft` and `TestA429ThatCannotBeNotedIsAnUnknownOutcome` in internal/writer, `TestNoTryStrikesAfterAnotherWasOverTheRateOfDefinitions` in internal/ingest, `TestACallThatIsShedUnreadHasAnUnknownOutcome` in internal/api | A 429 takes 2 s for a delete, and 4 s for a drop or a `PUT` of a dataset, and writes a record. For a delete without a key that was also made in the last 2 minutes, it writes one to each of the dataset's shards. These calls get 503 in place of 429 if the node is too busy to read them, if the record can't be written, and past 16,384 such records for a tenant through one node in a minute. Log nodes answer a new question (221) |
| [TG1](tg1-new-fields-refuse-a-deletes-repeat.md) | A delete struck after new fields had got its repeat refused | lost data | fixed | 8655095 | `TestNoTryOfADeleteStrikesAfterNewFieldsGotItsRepeatRefused` in internal/writer | An error of SQL in a condition that has a name such as `dataset.field`, or a quoted literal that takes a field's type, takes 2 s, writes a record and counts against `definition_changes_per_minute`. Without a key such a delete gets 503 in place of 400 for up to 2 minutes after the same one was made |
| [TH1](th1-an-inherited-span-was-forgotten.md) | The home shard forgot how far a delete's copies had gone | lost data | fixed | 796ba4e | `TestARepeatReachesTheCopiesOfATryThatInheritedItsSpan` in internal/writer | A delete without a key that is made again at least every 2 minutes keeps going to shards that have left its dataset, and needs them to be up |
| [TH2](th2-a-second-check-gave-a-final-refusal.md) | A delete's copies struck after its repeat's second check was refused | lost data | fixed | 334f8d9 | `TestASecondCheckGivesNoRefusalThatCopiesOutlive` in internal/writer | Such a delete gets 503 in place of 429 or 400 |
| [TJ3](tj3-a-failed-search-takes-other-datasets-blocks.md) | A failed search for one dataset's delete took the given-up blocks of another | lost data | fixed | f7a2293 | `TestGivenUpBlocksOutlastAFailedSearchForAnotherDatasetsDelete` in internal/retention, `TestABlockStaysClearedJustIfEverySearchThatConcernsItClearedIt` in internal/shard | None |
| [TK1](tk1-a-step-of-the-fronts-clock-hid-its-pause.md) | After `host`'s clock was set forward, a try that it held through a pause looked new again | lost data | fixed | 05bc8f5 | `TestAStepOfTheProxysClockMakesNoRequestYounger` and `TestASleepOfTheNodesMachineMakesNoRequestYounger` in internal/api | When `host`'s wall clock steps forward, or its machine sleeps, its connections to ingest nodes on other machines are replaced after one more write. After a sleep that write counts as older by as much, and may get 503. When an ingest node's wall clock steps forward, the next write on each open connection from a `host` counts as older by the step, and may get 503 |
| [TM1](tm1-fewer-random-bits-in-a-name.md) | With a dataset's hash in their names, two blocks were likelier to get the same one | lost data | fixed | 841bb62 | `TestOneWritersBlocksNeverShareAName` in internal/writer | None |
| [W2, W3](w2-w3-mistyped-deletes.md) | A mistyped delete removed every event, or none | lost data | fixed | 9418ea5 | `TestKnownFields` in test/contract | none |
| [A15](a15-fixed-settings.md) | Nothing checked the settings that are fixed for good | wrong answer | fixed | c77b942 | `TestAConnectionIsMadeOnlyToTheNodeWantedAndWithItsSettings` in internal/rpc, `TestAStorageNodeKeepsToTheSettingsOfItsData` in internal/node | a file `SETTINGS` in each storage node's folder |
| [CK1, CK6](ck1-ck6-drop-in-some-shards-only.md) | After an accepted loss or a restore, dropped events stayed in some shards for good | wrong answer | fixed | f12d92f | `TestADropReachesTheShardsThatLackIt` and `TestRepeatsAfterAnySetbackTakeNoLaterBatch` in internal/writer, `TestAShardThatIsBehindADropIsReadAgain` in internal/backup | New sections in shard records (34 and 36) |
| [CK8](ck8-repeats-refused-without-cause.md) | After an accepted loss, the repeat of a delete was refused although no event could have come after it | wrong answer | fixed | 1ccf9d1 | `TestARepeatIsNotRefusedWithoutCause` in internal/writer | none |
| [CM3](cm3-repeat-saves-refused-items.md) | Another try of a bulk request saved items that had been refused | wrong answer | fixed | 7cdfe7f | `TestARepeatSavesNoItemThatWasRefused`, `TestNoTrySavesAnItemThatAnotherWasRefused`, `TestARefusalOfAWholeRequestVoidsTheTryThatIsUnderWay`, `TestARepeatCreatesNoDatasetThatWasRefused`, `TestNoTrySavesARefusedIndexOnceItIsADataset` and `TestTriesThatRaceAreAllToldTheSame` in internal/api/elastic | A new shard record (Forgo, kind 41), which earlier builds can't read. One is written for each part or index that a quota refuses whole, and beside saved items it takes a key, even past `remembered_keys`. A resend within about a second of a whole refusal may get 503. A shard hashes each batch's key once more. A request with several indexes first reads from the log twice for each, and so needs the home and one more shard of each, until its node has known them all for a key window and 4 minutes. With one of two datasets' 4 shards down, about 55% of such requests were saved where 75% had been, and none if that was a home. It gets 503 if one is made and widened meanwhile |
| [CM4](cm4-cut-export-over-http-1-0.md) | An export that was cut short ended cleanly over HTTP/1.0 | wrong answer | fixed | adaaccc | `TestAReplyOverHTTP10EndsInOrderOnlyIfItIsWhole` in internal/proxy | none |
| [CM5](cm5-dropped-fields-stay-in-former-shards.md) | A dropped dataset's field names used up the quota for good | wrong answer | fixed | 305342b | `TestADropFreesTheFieldNamesOfShardsThatHadLeft` in internal/retention | Each retention worker that follows a shard which a dataset has left reads that dataset's home every 20 s, until it is dropped or grows back |
| [E9](e9-login-settings.md) | A time zone or an isolation level given at login was neither refused nor honoured | wrong answer | fixed | 18aeb36 | `TestALoginIsRefusedIfItsSettingsCannotBeMet` in internal/api/pgwire; `TestPostgres/session_zone` in test/postgres; `TestAgainstPostgreSQL/session_zones` in test/reference | a JDBC session outside UTC is refused some statements that would have been right, such as those with a `date` parameter, and keeps no plans. |
| [E11](e11-prepared-numbers-as-text.md) | A statement prepared before a field's first event sent its numbers as text | wrong answer | fixed | 18aeb36 | `TestPostgres/text_for_want_of_a_type` in test/postgres | A prepared statement over a field of mixed types is planned twice when its rows are all of one type. |
| [E12](e12-client-escapes-arrays.md) | The Go client's `Write` changed the strings inside arrays | wrong answer | fixed | 8f4d8b4 | `TestWriteAddsNoEscapes` in client | none |
| [M2, X2, M6, S14, L5, NR6](m2-readers-keep-a-lost-history.md) | After an accepted loss, nodes went on from the history that was given up | wrong answer | fixed | 8b1ad55 | `TestAcceptedLoss`, `TestAcceptedLossOfAHomeShardAcrossAWidening` and `TestAcceptedLossKeepsWhatRunningNodesKnow` in test/scenario; `TestReplicasThatReturnAfterAnAcceptedLossAreKeptApart` and `TestSeedsWithAcceptedLosses` in internal/log/sim | cold caches after a loss, and calls get 503 for a moment while each node builds itself again. A node that stores nothing starts up to 0.5 s later if a peer is silent |
| [NE1](ne1-decimals-in-deletes.md) | A delete does its arithmetic in float64, where PostgreSQL would keep every digit | wrong answer | fixed | f3d9d39 | `TestAgainstPostgreSQL/deletes_of_late_events` in test/reference; `TestKnownFields/lost_digits` in test/contract; `TestWhichDeletesMayLoseDigits` and `TestADeleteComputesWithAllDigits` in internal/sql | a new delete that divides, computes with fractions or casts to `numeric` is first run as a query. It needs a query node, and is 503 if that takes over 20 s. Its arithmetic is done a row at a time, and with `math/big` for events with an integer of 16 digits or more. New deletes are in SQL dialect 3. |
| [NF1](nf1-integers-beside-floats.md) | An integer past 2^53 was not rounded where it met a double precision | wrong answer | fixed | f3d9d39 | `TestAgainstPostgreSQL/integers_beside_floats` in test/reference | one more call for each row where a float is compared with a field or is one of several alternatives. `float IN (SELECT an integer)` is tested row by row where a scan can't take it. New deletes are in SQL dialect 3. |
| [NF2](nf2-digits-lost-in-queries.md) | A query's arithmetic could lose digits without being refused | wrong answer | fixed | 8a315d3 | `TestAgainstPostgreSQL/compositions`, `/dashboards`, `/integers_beside_floats` and `/rounding_errors` in test/reference; `TestAQueryKeepsOrRefusesDigitsThatCancel` and `TestAQueryKeepsOrRefusesDigitsThatCancelledEarlier` in internal/sql; `TestRoundingDecidesNothingAboveAnAggregate` in internal/relational | that of [NM1](nm1-rounding-decides.md). Arithmetic that rounds more than once, such as `n * 0.1` or `b / 1000.0 - a / 1000.0`, is done a row at a time where it is returned, grouped by, aggregated or cast to `float8`, and over whole values takes `math/big`, at 2 to 11 µs a row in place of 25 ns, unless it is only `+ - *` and division by powers of ten within 15 digits, or is a term of a total ([RM2](rm2-slow-terms-and-a-needless-refusal.md)). So is any quotient that becomes a `float8`. Otherwise `n / 1000.0`, `100.0 * a / b` and `sum(n * 0.1)` are as before. A join or `IN (SELECT …)` on arithmetic over aggregates of fractions compares every pair of rows. |
| [NG2](ng2-first-time-from-a-slow-clock.md) | A new cluster took its first time from one slow clock | wrong answer | fixed | bfc88d2 | `TestANewClusterDoesNotTakeItsTimeFromOneSlowClock` in internal/log/sim | none |
| [NH1](nh1-date-order-is-ignored.md) | `DateStyle = ISO, DMY` was accepted and ignored | wrong answer | fixed | f458521 | `TestALoginIsRefusedIfItsSettingsCannotBeMet` in internal/api/pgwire | a client that asks for DMY or YMD is refused |
| [NJ3](nj3-until-now-misses-a-dataset.md) | `until_now` left a dataset unbounded if any WITH query had its name | wrong answer | fixed | 2d0cd85 | `TestNoDatasetEscapesTheBoundByHavingTheNameOfAWithQuery` in internal/sql | with `until_now`, and in a backtest, such a statement is refused until the WITH query is renamed |
| [NL2](nl2-rounding-beside-a-double.md) | A rounding error decided a query's arithmetic with a double precision | wrong answer | fixed | 8a315d3 | `TestRoundingDecidesNoComparisonWithADouble` and `TestRoundingDecidesNoArithmeticWithADouble` in internal/sql; `TestAgainstPostgreSQL/compositions` in test/reference | that of [NF2](nf2-digits-lost-in-queries.md) |
| [NL3](nl3-rounding-in-a-remainder.md) | A rounding error decided a remainder of a field and a fraction, in queries and deletes | wrong answer | fixed | a7e5e91 | `TestRoundingDecidesNoRemainder` in internal/sql | that of [NM1](nm1-rounding-decides.md), for such remainders too. Deletes of dialects 0 to 2 keep their meaning. |
| [NM1](nm1-rounding-decides.md) | A rounding error decided comparisons of ordinary integers, in queries and deletes | wrong answer | fixed | af80366 | `TestAgainstPostgreSQL/rounding_errors` in test/reference; `TestQuotientsOfOtherTypesShareNoResults` in internal/sql | a comparison of arithmetic that is done a row at a time goes over it twice, and a near tie is computed with `math/big`. A chunk of rows with a near tie, or with a quotient and a number of 16 digits, is no longer done a column at a time. A delete uses `math/big` for every event where it casts such arithmetic to a float or to text. |
| [NM3](nm3-label-without-a-name.md) | The mark of an ambiguous alert overwrote a label without a name | wrong answer | fixed | c8e5205 | `TestALabelWithoutANameIsNotTakenForTheMark` in internal/alert | none. The first form of the mark had not been released. |
| [NM4](nm4-zones-in-series.md) | A series and a union could depend on a JDBC session's zone without being refused | wrong answer | fixed | d9d8d3d | `TestPostgres/session_zone` in test/postgres | outside UTC, a `date` or `timestamp` can't share a column of a `UNION` or `VALUES` with a field. |
| [NP5](np5-alertmanager-merges-alerts.md) | Two alerts reach an Alertmanager as one, so resolving one silences the other | wrong answer | fixed | 2afa575 | `TestAlertsThatAnAlertmanagerWouldMergeStayApart` and `TestResolvingOneAlertLeavesAnotherFiringInAlertmanager` in test/alerts | recorded labels may have one more member, which clients don't see. |
| [NP8](np8-mean-loses-its-warning.md) | An `avg` from a view lost a warning that a scan gives | wrong answer | fixed | 96abd1c | `TestAMeanWarnsAlikeAfterItsOnlyFractionIsSubtracted` in internal/engine | none |
| [NQ3](nq3-until-now-bounds-a-renamed-column.md) | `until_now` bounded the wrong column if an alias renamed columns | wrong answer | fixed | d619ec7 | `TestTheBoundComesBeforeColumnsAreRenamed` in internal/sql | none |
| [NR4](nr4-salvaged-batches-have-no-keys.md) | A batch that a checkpoint brought back after an accepted loss counted twice if it was sent again | wrong answer | fixed | e7b5767 | `TestASalvagedBatchThatIsSentAgainCountsOnce`, `TestASalvageKnowsThatACheckpointHasTooFewKeys`, `TestKeysThatASalvagedBatchMayHaveHadAreRefused` and `TestABackupKeepsTheRefusalOfSalvagedKeys` in internal/writer, `TestACheckpointEndsWithTheLatestKeys` in internal/retention | each checkpoint takes one more question, which reads through the shard's receipts, and is up to about 300 KB larger. A new section (27). A dataset that gets back more batches than the checkpoint has keys for refuses unknown keys for up to a key window and 5 minutes |
| [NR8](nr8-evidence-from-another-cluster.md) | A restored cluster's nodes could take their control state from the original's | wrong answer | fixed | 8b1ad55 | `TestANodeTakesNoEvidenceFromAnotherClusters` in internal/api | one header on calls between nodes |
| [NR12](nr12-old-history-confirms-a-reader.md) | A replica that had been given up told readers of the new history that nothing was new | wrong answer | fixed | 04dd8e7 | `TestReplicasThatWereGivenUpConfirmNoReaderOfTheNewHistory` in internal/log/sim | none |
| [NT2](nt2-prompt-repeat-without-a-key.md) | Without a key, a first try can strike after a repeat that came within 2 s | wrong answer | fixed | 8a3610b | `TestAPromptRepeatWithoutAKeyIsNotUndone`, `TestAFirstTryNeverStrikesAfterItsRepeatWasRefused` and `TestADeleteWithoutAKeyIsRefusedOnlyWhileItsOrderMatters` in internal/writer, `TestADropOfATenantIsOvertakenByItsRepeatHoweverSoonOrLate` in internal/control; `TestAPromptRepeatDoesNotUndoLaterSettings` and `TestAPausedFirstTryUndoesNoSettings` in internal/writer, `TestAPromptRepeatWithoutAKeyUndoesNoLaterCall` in internal/control, `TestAPromptRepeatWithoutAKeySparesALaterDefinition` in internal/alert; `TestAFirstTryThatWasHardlyHeldUpDoesNotUndoLaterSettings` and `TestAChangeOutlastsTheFirstTryOfTheCallBeforeIt` in internal/writer, `TestAFirstTryThatWasHardlyHeldUpUndoesNoLaterCall` in internal/control, `TestAFirstTryThatWasHardlyHeldUpSparesALaterDefinition` in internal/alert | These take 2 s: a drop of a dataset or a tenant without a key, a `PUT` or drop that lengthens or ends a retention, and a delete's refusal for a missing dataset or field. A delete without a key gets 503 within a second of the same one, if events came in between. Any other change without a key gets 503 if the same change and then a different one were made while it was under way, or just before it if it was held up for a second. On a dataset, a rule or a dashboard it reads from the log once more. A change of a setting, a limit, a member, a rule or a dashboard waits until 2 s after the last call without a key that set the same one, so a script without keys changes one thing once a second. Each change reads from the log once more to learn that. Each call is remembered in up to three more entries, for 2 minutes. New fields in shard and control records |
| [NX3](nx3-more-sql-differs.md) | More SQL that silently differed from PostgreSQL's | wrong answer | fixed | 6a7f2b9 | `TestAgainstPostgreSQL/conditions` in test/reference | four more forms are refused |
| [Q5](q5-deleted-rows-stay-in-a-cached-result.md) | A refused charge of memory left deleted rows in a cached result | wrong answer | fixed | 4925200 | `TestARefusedChargeGivesAnErrorOrTheExactResult` in internal/engine, `TestWhicheverCallFailsAnswersAreExactOrRefused` in internal/query | none |
| [Q6](q6-min-of-times-and-numbers.md) | `min` of times and numbers depended on the order of blocks | wrong answer | fixed | 4925200 | `TestAnExtremeOfMixedTypesIsTheSameInAnyOrder` in internal/engine | One more comparison for each value in `min` and `max`. |
| [RG1](rg1-parameters-lose-their-types.md) | A parameter lost the type that its driver declared | wrong answer | fixed | c60c11f | `TestOnceWrong/RG1_parameters` in test/reference | a column that is only such a parameter is named after its type; a `char(n)` with spaces at its end is refused; outside `ANY` and `ALL`, a declared array may have only some 10,000 elements. |
| [RG2](rg2-grouping-sets-over-merged-columns.md) | Grouping sets took a subquery's column for any equal expression | wrong answer | fixed | c60c11f | `TestOnceWrong/RG2_grouping_sets` in test/reference | none |
| [RG3](rg3-range-frames.md) | Frames of RANGE had the wrong rows at midnight, over strings and with long offsets | wrong answer | fixed | c60c11f | `TestOnceWrong/RG3_frames` in test/reference | three kinds of frame are refused; docs/sql.md lists them. |
| [RG4](rg4-equal-values-that-differ.md) | A lateral join reused its rows for an equal interval or JSON value | wrong answer | fixed | c60c11f | `TestOnceWrong/RG4_equal_values` in test/reference | none |
| [RG5](rg5-names-and-ties.md) | Six rare clauses were bound otherwise than in PostgreSQL | wrong answer | fixed | c60c11f | `TestOnceWrong/RG5_clauses_and_names` in test/reference | two of them are refused. |
| [RG7](rg7-groups-sets-and-json-nulls.md) | Patterns' groups, sets in SIMILAR TO and arrays differed from PostgreSQL's | wrong answer | fixed | c60c11f | `TestOnceWrong/RG7_patterns_and_arrays` in test/reference | a pattern whose groups are used is matched twice more if it has alternatives, and twice more if it repeats a group. A new delete that uses a pattern's groups is first run as a query. The statements below are refused. |
| [RG8](rg8-rare-forms.md) | Some rare forms differed from PostgreSQL | wrong answer | fixed | 8ed9953 | `TestOnceWrong/RG8_rare_forms` and `/RG1_parameters` in test/reference; `TestRareFormsAgreeWithPostgreSQL` and `TestStoredDeletesKeepTheirGaps` in internal/sql | one such value refuses a query that used to count it as NULL or to give another result. A new delete that casts a field to a boolean, an interval or an array, or scales an interval that may have months, is first run as a query. A pattern whose groups are used, and in which three alternatives may match at one place, is matched twice more for each of those between the first and the last. |
| [RK1](rk1-grouping-keys-taken-for-values.md) | A rule's numeric grouping key became a value when an outer query passed it on | wrong answer | fixed | 4560abf | `TestGroupingKeysArePassedOnWhateverTheirNames` in internal/sql | none |
| [RK2](rk2-handovers-hide-a-failing-rule.md) | Each change of evaluator gave a failing rule two more periods, so it might never become unknown | wrong answer | fixed | 593a70e | `TestRestartsDoNotHideThatARuleHasNoAnswer` in test/alerts | heartbeats and `alerts-evaluated.json` list the rules that have no current answer. An evaluator that dies within a second of a rule's recovery can have it called unknown once too often. |
| [RK3](rk3-builds-without-a-revision-share-slices.md) | Builds without a revision took each other's saved slices for their own | wrong answer | fixed | fc20b09 | `TestSavedResultsKeepTheirMeaning` in internal/engine | None now: slices are keyed by their meaning, and a patch that changes it fails that test |
| [RM1](rm1-floats-taken-for-decimals.md) | Aggregates of floats were taken for exact decimals | wrong answer | fixed | 4744b5a | `TestAgainstPostgreSQL/ties_of_floats_and_of_integers` in test/reference | a scan whose `avg(x)` or `sum(x * 1.5)` goes into further arithmetic has one more aggregate for each field in it, which reads only columns of floats. It no longer shares a cache or a view with the same scan without that arithmetic. A statement with such a subquery or window is planned twice on each run if the field has fractions. |
| [RP2](rp2-grouping-keys-beside-unknown-columns.md) | A `*` over a dataset, a function or a `USING` join found a rule's keys by name only | wrong answer | fixed | 212a2bf | `TestGroupingKeysKeepTheirPlacesBesideUnknownColumns`, `TestGroupingKeysAmongUnknownColumns` and `TestGroupingKeysInDoubtAreRefused` in internal/sql, `TestAStoredRuleWhoseKeysAreInDoubtHasNoAlerts` in internal/alert, `TestARuleWhoseKeysAreInDoubtIsRefused` in test/alerts | a rule is 400 if its `*` leaves its keys in doubt (docs/alerts.md lists the forms), even if they are all strings and it used to work. |
| [RP3](rp3-a-handover-put-off-unknown.md) | A rule that had not yet failed at a handover became unknown late | wrong answer | fixed | 97f55ab | `TestAHandoverDoesNotPutOffUnknown` in internal/alert | a rule whose last answer came later than it was due can be called unknown that much early after a handover, by less than a period. Heartbeats also list the rules that are being evaluated. |
| [RP4](rp4-fields-that-sql-cannot-name.md) | One event with a field named "" made a `*` fail | wrong answer | fixed | 06da377 | `TestAStarReadsFieldsThatSQLCannotName` in test/alerts, `TestAScanCanNameAnyField` in internal/sql | none |
| [NM5](nm5-keys-by-a-scope-of-their-own.md) | A rule's keys went by other names than its answer | wrong answer | fixed | d0bc4d2 | `TestGroupingKeysGoByTheNamesThatTheAnswerDoes` in internal/sql/inspect | none |
| [NM6](nm6-keys-of-grouping-sets.md) | Grouping sets had other keys than in PostgreSQL | wrong answer | fixed | 51ff018 | `TestOwnRules` in test/composite | those forms are refused, also where their rows happened to be right |
| [RR1](rr1-grouping-keys-and-the-scope-of-names.md) | A rule's keys were matched by spelling, not by what their names meant | wrong answer | fixed | 212a2bf | `TestGroupingKeysFollowTheScopeOfNames` in internal/sql | none |
| [RV1](rv1-distinct-over-distinct-on-lost-its-keys.md) | A rule's `SELECT DISTINCT` over `DISTINCT ON (id) *` lost its keys | wrong answer | fixed | f7e2364 | `TestGroupingKeysOfDistinctOverADatasetsFields` in internal/sql | none |
| [S1](s1-keys-forgotten-early.md) | Keys that were a second old were forgotten when the stamp caught up | wrong answer | fixed | 696b331 | `TestKeysLastTheirWindowHoweverFarStampsTrail` in internal/ingest, `TestStoredHistoryOfLateTries` in internal/shard | Keys other than UUIDv7 are kept for 4 minutes longer, about 7% more memory. Each batch's record grows by about 24 bytes |
| [S2, C3, C5](s2-c3-c5-late-tries.md) | A node that woke after the key window saved old tries again | wrong answer | fixed | 696b331 | `TestALateTryNeverCountsAgain` in internal/ingest, `TestWhatWaitedToBeAcceptedIsDatedBeforeTheStall` and `TestOnlyConnectionsWithARequestUnderWayStayOld` in internal/api, `TestAProxyPassesOnHowLongARequestHasWaited` in internal/proxy | A write that is held up for 2 minutes gets 503, as does an upload that goes on for that long after a stall. After a stall of a second, connections in use are closed. New sections in shard records |
| [S3, C1](s3-c1-own-clock.md) | Times of arrival and now() came from the node's own clock | wrong answer | fixed | 696b331 | `TestEventsArriveAtTheAgreedTime` in internal/ingest, `TestTheTimeIsRightOrUnknownHoweverSlowTheLogIs` in internal/clock, `TestTimeAndLateTries` in test/contract | Each node asks the log for the time once a second. With one log clock wrong and another log node down, a node that restarts refuses, and the others do after an hour |
| [S7, S12, S8, NP6, NP7](s7-s12-s8-drops.md) | A drop was left half done, was undone, or left its expiry and fields behind | wrong answer | fixed | 696b331 | `TestADropThatIsCutOffIsWholeOrNothing`, `TestAutoscalingDoesNotBringADroppedDatasetBack`, `TestAChangeThatMustNotCreateLosesToADrop`, `TestANewDatasetInheritsNoFields` and `TestANewDatasetInheritsNoExpiry` in internal/writer, `TestAWorkerFinishesADrop` in internal/retention | A new section in shard records |
| [SC3](sc3-a-call-that-finds-its-job-done.md) | A first try without a key could undo a later call that had found its job done | wrong answer | fixed | fe4a4c6 | `TestACallThatFindsItsJobDoneIsNotUndone` in internal/writer and internal/control, `TestADefinitionThatIsFoundInPlaceIsNotUndone` in internal/alert | A call on a dataset, a rule or a dashboard that changes nothing reads from the log twice more. It waits for up to 2 s if two callers have just raced on the same thing, one without a key. A new section in `NoteCall` |
| [SG1](sg1-narrowing-beside-a-drop.md) | A new dataset could inherit the fields of the one that was dropped under its name | wrong answer | fixed | 0207d48 | `TestANarrowingBesideADropLeavesNothingToTheNextDataset` in internal/writer | A Narrow record has a new section (tag 50), which earlier builds can't read. One that meets a change of settings is void, and empty shards leave the read set a round later |
| [SG2](sg2-distinct-over-named-fields.md) | A rule's `SELECT DISTINCT` lost its keys where a subquery named the fields | wrong answer | fixed | f129575 | `TestGroupingKeysOfDistinctOverNamedFields` in internal/sql | none |
| [SJ1](sj1-a-restore-could-not-be-replayed-in-order.md) | After a restore, calls that were sent again in their old order were refused | wrong answer | fixed | e5e68cc | `TestARestoreIsReplayedInItsOldOrder` in internal/writer | After a restore, the repeat of a delete or a drop takes the events of a batch whose UUIDv7 is older than its own, even if that was first sent later, as by a sender that makes its keys long before it uses them |
| [SM1](sm1-ties-of-equal-operands-refused.md) | A top N by z-score, deviation or share was refused if two rows had the same value | wrong answer | fixed | 4c3befe | `TestATieOfEqualOperandsIsAnswered` and `TestQuotientsWithOtherPlacesDoNotTie` in internal/relational; `TestAgainstPostgreSQL/totals_that_cancel_and_keys_that_tie` in test/reference | 64 bytes of the query's memory for each different recurring decimal in such a key, and in each column that it is computed from. |
| [SM2](sm2-rounding-at-the-edge-of-a-frame.md) | Rounding decided whether a row at the edge of a frame of `RANGE` was in it | wrong answer | fixed | e9daf41 | `TestRoundingDecidesNoEdgeOfAFrame` in internal/relational | two more rows are looked at for each edge |
| [SN1](sn1-a-view-brings-back-expired-rows-after-a-drop.md) | After a drop, a view could count expired rows of the dropped dataset in the next one | wrong answer | fixed | 9f30f6b | `TestAViewKeepsNoExpiredRowsOfADroppedDataset` in internal/query | A drop has the dataset's views built again, and each node that had some logs one warning |
| [SN2](sn2-a-pane-over-expired-times.md) | After a pause longer than retention, a view opened panes over expired times | wrong answer | fixed | 9f30f6b | `TestAnAdvanceOpensNoPaneOverExpiredTimes` in internal/query | none |
| [SN4](sn4-a-pause-at-the-end-of-an-evaluation.md) | A pause at the end of an evaluation counted towards an alert's `for` | wrong answer | fixed | cd0dd87 | `TestAPauseAtTheEndOfAnEvaluationIsAGap` in internal/alert | A rule's two periods count from before its answer is recorded, so a slow log can make it unknown that much sooner |
| [SN5](sn5-another-repositorys-revision.md) | Builds from archives within another repository shared saved slices | wrong answer | fixed | 8d3e8f4 | `TestSavedResultsKeepTheirMeaning` in internal/engine | None now: slices are keyed by their meaning, and a patch that changes it fails that test |
| [SQ1](sq1-heartbeat-thresholds-refused.md) | A threshold on epoch nanoseconds divided into seconds was refused, however far from a tie | wrong answer | fixed | 21a35d8 | `TestAScaledTimeKeepsItsDigits` in internal/relational; `TestAgainstPostgreSQL/heartbeats` in test/reference | an aggregate of fractional arithmetic that is compared or rounded has another beside it, in place of a check of its terms. A statement with a join, a subquery or a window that meets such a long quotient is planned and run twice, and its plan is not kept. |
| [SS4](ss4-too-large-request-voided-no-other-try.md) | A `_bulk` got 413 while another try went on to save it, so its halves would count twice | wrong answer | fixed | 6a0907e | `TestARequestThatIsTooLargeVoidsTheTryThatIsUnderWay` in internal/api/elastic | A 413 for a batch writes one record for each of the request's indexes, which count against the 16,384 of [SL3](sl3-refusals-took-unbounded-keys.md). A resend within about a second may get 503 |
| [ST1](st1-names-resolved-at-other-positions.md) | Names and types were resolved at other positions than the answer's | wrong answer | fixed | 1b59f1c | `TestNamesAndTypesAreResolvedAtTheAnswersPositions`, `TestAMiscasedNameIsRefusedAtTheAnswersPositions` and `TestAPartialAnswerResolvesNamesOverAllShards` in internal/query | A statement that races the first batch of a field that it depends on, or a drop, runs again, and is 503 after 8 runs. A partial answer with such names reads the known fields twice. A node looks through its shards' field names when a query names one that they lack. Replies between query nodes say more, within `shardlog-rpc/6` |
| [ST2](st2-a-padded-number-taken-for-a-time.md) | A padded number was taken for a time when a statement repeated | wrong answer | fixed | 1b59f1c | `TestAPaddedNumberIsNotTakenForATime` in internal/sql | none |
| [ST3](st3-a-stamped-version-hides-changes.md) | A patched build with a release's version shared that release's saved slices | wrong answer | fixed | d1775a4 | `TestSavedResultsKeepTheirMeaning` in internal/engine | None now: slices are keyed by their meaning, and a patch that changes it fails that test |
| [SU2](su2-tie-over-totals-that-seem-equal.md) | A tie was answered although its operands were totals of recurring decimals that only seemed equal | wrong answer | fixed | aeeadcc | `TestTotalsThatOnlySeemEqualDoNotTie` in internal/relational | such a tie is refused again, also where PostgreSQL happens to see it too |
| [SW1](sw1-an-exports-condition-resolved-at-other-positions.md) | An export's condition was resolved at other positions than the file's | wrong answer | fixed | 6db24d8 | `TestAConditionMeansWhatItDoesAtTheExportsPositions` in internal/export | An export that races the first batch of a field that its condition depends on, or a drop that takes such a field away, is 503 before its first byte |
| [SW2](sw2-a-miscased-dotted-name-in-a-race.md) | A miscased dotted name was NULL, and not refused, just after its field's first batch | wrong answer | fixed | 6db24d8 | `TestAMiscasedDottedNameIsRefusedAtTheAnswersPositions` and `TestAMiscasedDottedNameIsRefusedThoughItsFieldIsDropped` in internal/query | A node looks through its shards' field names for each name that a decision rests on and that they lack, such as `requests.status` |
| [SX1](sx1-names-resolved-by-a-full-list-of-fields.md) | A field that a shard had no room to list was taken to be absent | wrong answer | fixed | 8b4c61a | `TestNothingIsDecidedByAFieldsAbsenceFromAFullList` and `TestOneFullShardLeavesNamesInDoubtForAll` in internal/query, and `TestAConditionIsNotResolvedByAFullList` in internal/export | Once a shard has more than 16,384 fields of a dataset, statements, deletes and exports whose meaning depends on the list are 400 until they are rewritten: `dataset.name` without an alias, a quoted literal that takes a field's type, and in joins and subqueries `*` and names that could be from several tables. Replies between query nodes say more, within `shardlog-rpc/6` |
| [TF1](tf1-unchecked-threshold-in-the-cache.md) | A threshold from a subquery went unchecked, and its cached result was given to a statement that checks | wrong answer | fixed | 18e2f3e | `TestAgainstPostgreSQL/heartbeats` in test/reference | Cached results and saved views of scans that compare a rounded number, such as a subquery's mean, are computed again once |
| [TF2](tf2-near-ties-in-hashes-and-filters.md) | Times that were nanoseconds apart matched in a hash join, in `IN` and in an aggregate's `FILTER` | wrong answer | fixed | 18e2f3e | `TestAgainstPostgreSQL/heartbeats` in test/reference | Such statements are refused, as they already were where a scan computes the quotient |
| [TG2](tg2-literals-of-sets-beside-a-full-list.md) | A literal in a UNION or a lag was typed by a list of fields that was not whole | wrong answer | fixed | 3dc4731 | `TestNoLiteralOfASetOrAWindowIsTypedByAFullList` in internal/query | Once a shard has more than 16,384 fields of a dataset, such a statement is 400 until its literal has a type of its own |
| [TG3](tg3-a-stamped-build-within-another-repository.md) | Stamped builds within another repository shared saved slices | wrong answer | fixed | 3e6b0bf | `TestSavedResultsKeepTheirMeaning` in internal/engine | None now: slices are keyed by their meaning, and a patch that changes it fails that test |
| [W1](w1-long-values-in-deletes.md) | A delete's pattern gave up on long values | wrong answer | fixed | 9418ea5 | `TestADeleteIsExactHoweverLongTheValue` in internal/sql, `TestNoWrongZeros` in test/contract | none |
| [W4, W5, E5, E6, Q8](w4-w5-e5-e6-sql-differs.md) | SQL gave other rows than PostgreSQL, also in deletes | wrong answer | fixed | 18aeb36 | `TestAgainstPostgreSQL` (conditions, known cases, generated deletes) in test/reference, `TestPostgres/dates_as_parameters` in test/postgres, `TestStoredDeletesKeepTheirMeaning` in internal/sql | A new SQL dialect. Some statements that ran with a warning are 400. Saved slices are made again, since fingerprints now hold the dialect. `coalesce(field, '0')` asks every shard for the field's type, and `round(avg(x))` has a second aggregate. |
| [W8](w8-timestamp-fields.md) | Events with `@timestamp` got their time of arrival | wrong answer | fixed | 9418ea5 | `TestTimestampFieldsStandInForTime` and `TestArrowTimestampFieldsStandInForTime` in internal/event | none |
| [TE1](te1-dashboards-of-other-datasets.md) | A token that was limited to datasets could read and change every dashboard | security | fixed | 0a69067c | `TestEveryCallAgainstEveryScopeAndDatasetLimit` in test/contract | Such a token's list reads each document |
| [CM8](cm8-orphans-outlast-erase-within.md) | Deleted events outlasted erase_within in an upload that had never committed | security | fixed |  | `TestALateUploadInALargeStoreGoesInTimeForTheShortestErasure` in internal/retention | A search after a late upload, or a blob node's return |
| [A2, A3, NR5](a2-control-log-goes-back.md) | After an accepted loss, tenant ids were used again, running nodes ignored the control log, and revocations were undone | security | fixed | 8b1ad55 | `TestAcceptedLoss` and `TestAcceptedLossKeepsWhatRunningNodesKnow` in test/scenario, `TestTheListOfMembersIsNewerThanAnyThatWasLost` in internal/control | none |
| [A9](a9-strangers-fill-the-log.md) | A stranger filled the data disk with log lines | security | fixed | 6db47e4 | `TestStrangersCannotFillTheLog` in internal/api, `TestALogIsRotatedWhileItsNodeWrites` in internal/launch | the HTTP server logs one complaint a second at most |
| [A17, L13](a17-l13-stale-views.md) | A view of the control log could go stale for good, and keep a revoked token good | security | fixed | c77b942 | `TestARevocationReachesAViewWhoseSubscriptionIsSilent` in internal/control, `TestAnIdleSequencerFindsOutThatItsLogHasMoved` in internal/log/sim, `TestStatusDoesNotCallANodeWithAStaleViewReady` in internal/api | each node reads the control log's end once a second, and each idle sequencer confirms its epoch once a minute |
| [A19](a19-token-checked-too-early.md) | A revoked token could act minutes later, through a request that it held open | security | fixed | 696b331 | `TestTimeAndLateTries` in test/contract | One more lookup for each request with a body |
| [CM7](cm7-rule-calls-a-hosts-front.md) | An alert rule could call the port of `host --listen` | security | fixed | acd57bc | `TestARuleCannotNotifyAHostsFront` in test/contract, `TestAFrontRefusesItsOwnClustersNotifications` in internal/proxy | notifications have one more header, `Shardlog-Sender`; the port of `--listen` can't be notified on any of the cluster's hosts |
| [E7](e7-not-found-taken-for-success.md) | A revocation or a drop that did nothing exited 0 | security | fixed | 696b331 | `TestNotFoundIsNeverSuccessAndEveryTryHasOneKey` in client, `TestARepeatIsToldWhatItsFirstTryDid` in internal/control | none |
| [NK1](nk1-given-up-blocks-outlast-their-erasure.md) | Given-up blocks outlasted an erasure that should have ended their sparing | security | fixed | d9dd9fd | `TestGivenUpBlocksOfADatasetThatWasDroppedBeforeTheRecoveryAreErased`, `TestAStandbyErasesGivenUpBlocksWithoutWaitingForItsTurn` and `TestDeadShardsHideNoErasureInALiveOne` in internal/retention | a dataset that was dropped since the earliest time that a shard may have lost, even before the recovery, ends the sparing of that shard's given-up blocks; a standby retention worker also asks every shard each 30 s while it spares any |
| [RA2](ra2-field-names-with-one-hash.md) | Field names with the same hash counted as one against the quotas | security | fixed | 073381a | `TestChosenFieldNamesDoNotCountAsOne` in internal/shard | a SHA-256 for each name when a block's fields are admitted, and 16 bytes for each in the shard's answer in place of about 9 |
| [S5](s5-conditions-on-log-disks.md) | A delete's condition stayed in the log nodes' files | security | fixed | c77b942 | `TestErasure` in test/contract, `TestARetiredReplicasRecordsLeaveTheFiles` in internal/log/core | a log node rewrites its files within the hour after a replica has moved away |
| [SD1](sd1-delete-without-garbage-is-never-erased.md) | A delete's condition stayed in a shard that had nothing else to collect | security | fixed | f300d49 | `TestADeleteThatLeavesNoGarbageIsErased` in internal/retention | none |
| [SJ2](sj2-a-listing-filled-a-query-node.md) | A tenant's Alertmanager could fill a query node's memory with its list of alerts | security | fixed | eba7774 | none: nodes no longer read such lists | A node reads a tenant's listings of over 1 MiB one at a time |
| [SO1](so1-stand-bys-collect-orphans-late.md) | While the first retention worker was down, deleted events outlasted erase_within in an orphan | security | fixed | ae67e3c | `TestAStandByCollectsAnOrphanInTimeForTheShortestErasure` in internal/retention | up to three workers search for recent orphans every minute, where one did, and the others every 3 and 5 minutes |
| [TG5](tg5-many-tenants-listings-fill-a-query-node.md) | Several tenants' Alertmanagers can together fill a query node's memory | security | fixed | 4574ae3 | `TestManyTenantsLongListingsFitANode`, `TestManyTenantsShorterListingsFitANode` and `TestStraysAreEndedWhileOthersHaveEveryPlace` in internal/alert/notify | While hostile receivers have all of a node's places, stray alerts are ended 64 KiB at a time, and a reading stops at any one alert that is larger |
| [A1](a1-sql-multiplies-in-the-parser.md) | About 500 bytes of SQL killed a query or ingest node | crash | fixed | 8fd5e1e | `TestTheParserIsKeptFromTextsThatMultiply` in internal/sql | none, except that unquoted fields named `update` and `set`, followed by a bracketed item in one list, must be quoted; a statement such as `SELECT n AS update, k AS set, (n+1)` is refused until those names are quoted |
| [A4](a4-http2-replies-that-nobody-takes.md) | A stranger killed any node with 2.5 MB of HTTP/2 | crash | fixed | 6db47e4 | `TestRepliesThatNobodyTakesAreBounded`, `TestABodyIsNotReadAheadWhileItsTokenIsChecked`, `TestNoMoreStreamsAreReadWhileTooManyWaitToBeRefused` and `TestHeaderLinesAreBoundedOverHTTP2` in internal/api | one more frame for each reply over HTTP/2 |
| [A12](a12-patterns-with-many-groups.md) | One match of a pattern with many groups took 500 MB and could not be stopped | crash | fixed | 8fd5e1e | `TestPatternsAreBoundedInGroupsAndClasses` in internal/sql | a pattern whose steps times used groups pass 262,144, or with over 512 large classes, is refused |
| [A13](a13-unfinished-query-bodies.md) | One tenant's unfinished query bodies killed a query node | crash | fixed | 700f8be | `TestUnfinishedBodiesCountAgainstTheirTenant` in internal/api | none |
| [B14](b14-reads-pass-the-budget.md) | Ordinary queries took a blob node past twice its memory budget | crash | fixed | 0bf449f | `TestReadsKeepToTheMemoryBudget` in internal/blob/blobserver | on a small budget, reads above 64 KiB wait for each other |
| [NA2](na2-stars-multiply-columns.md) | A select list of many * killed a query node | crash | fixed | ea93d33 | `TestManyStarsOverManyFieldsAreRefused` in internal/engine, `TestColumnsCannotRepeatALongName` in internal/query, `TestManyStarsAreNotDescribed` in internal/api/pgwire | with more than one *, a result may have 20,000 columns, whose names may take 4 MiB |
| [NA3](na3-postgres-sessions-hold-uncounted-memory.md) | A tenant's PostgreSQL sessions held memory that nothing counted | crash | fixed | c68ec65 | `TestWhatASessionHoldsIsCounted` and `TestIdleSessionsKeepNoLongMessages` in internal/api/pgwire, `TestASmallAnswerKeepsNothingElseAlive` in internal/query | small answers are copied once; over the PostgreSQL port one row may take no more than the tenant's held bytes, a sixteenth of the budget up to 64 MiB |
| [NA5](na5-shippers-requests-decode-uncounted.md) | One bulk or OTLP request took an ingest node past its memory | crash | fixed | feef114 | `TestALongActionIsNotDecoded` in internal/api/elastic, `TestStringsInListsAreCountedBeforeTheyAreDecoded` in internal/api/otlp | the action line of a bulk request may be 16 KiB |
| [NA6](na6-largest-bodies-pass-the-budget.md) | The largest bodies passed a small budget, and OTLP and batches were counted apart | crash | fixed | 4ed0e53 | `TestLargestBodyOnSmallNode` in internal/ingest, `TestTwoBudgetsDoNotEachAdmitAHugeRequest` in internal/ingest/memory | a node with a small budget refuses a body that it has no room for |
| [NA7](na7-scrapes-at-once.md) | A stranger's scrapes of /metrics took a quarter of a node's memory and all its processors | crash | fixed | 495a841 | `TestScrapesAtOnceShareAGatheringThatIsNoOlderThanThey` in internal/api | a node's /metrics is always in the text format |
| [NA8](na8-broken-http2-connections-stay-in-memory.md) | A stranger's broken HTTP/2 connections stayed in memory for three minutes | crash | fixed | a2f6ef8 | `TestABrokenConnectionLeavesNoMemoryBehind` in internal/api | an idle HTTP/2 connection is closed without a GOAWAY |
| [NA9](na9-attacks-at-once-pass-the-budget.md) | Several attacks at once take a node somewhat past its memory budget | crash | fixed | 3af927c | `TestAnIngestNodesBoundsAddUpToItsBudget` in internal/node, `TestStrangersGiveWayToALargeRequest` and `TestTheLargestBatchFitsBesideATenantsConnections` in internal/api, `TestAConvertedRequestStaysUnderTheCeiling` in internal/ingest/memory, `TestARequestAndItsBatchesShareANodesMemory` in internal/api/elastic | When an ingest node is nearly full, idle connections and those without a token are closed after 250 ms, down to the newest 256, and a large request may wait that long for each buffer. Requests get 429 when all together have filled the node, so the costliest 64 MiB body is refused at 512 MiB for as long as about 800 others are in progress. A shipper's request that could never fit a node together with its batch gets 413, where it used to pass the budget. The batches of one `_bulk` are saved 4 MiB at a time |
| [NA10](na10-alertmanager-bodies-multiply.md) | One rule's call to an Alertmanager could take gigabytes | crash | fixed | 120e7ff | `TestAnAlertmanagersBodyIsNeverHeldWholeAndItsNamesStayShort` in internal/alert/notify | such a body is encoded twice, the first time for its length |
| [NP9](np9-calls-that-change-nothing.md) | A tenant can grow a shard's state without limit, by calls that change nothing | crash | fixed | 5c41dee | `TestCallsThatChangeNothingHaveALimit` in test/contract and internal/ingest, `TestACallThatChangesNothingIsCharged` in internal/alert, `TestNoFloodKeepsACallFromBeingRemembered` in internal/shard | Calls on datasets, rules and dashboards get 429 past `definition_changes_per_minute`, whether or not they change anything |
| [NV1](nv1-unfinished-dashboards.md) | Unfinished dashboards filled an ingest node's memory | crash | fixed | e00c70e | `TestADashboardsBodyCountsAgainstItsTenant` in internal/api | none |
| [NV2](nv2-short-values-multiply.md) | A rule's body grew many times over as it was decoded | crash | fixed | e00c70e | `TestShortValuesAreCountedBeforeTheyAreDecoded` in internal/api | A tenant's JSON body, other than events or a dashboard, may have 8,192 values |
| [Q1](q1-results-built-before-they-are-charged.md) | One short query took a node to four times its memory | crash | fixed | 472e922 | `TestResultsAreChargedAsTheyAreBuilt` and `TestRememberedArgumentsAreCharged` in internal/engine | none |
| [Q2](q2-answer-grows-sixfold-as-json.md) | An answer was encoded whole, at six times its size, outside any budget | crash | fixed | e6b2db7 | `TestALongAnswerIsNeverEncodedWhole` in internal/api | an answer over 256 KiB has no Content-Length |
| [Q3](q3-one-query-fills-many-dictionaries.md) | One count(DISTINCT) over many fields filled a dictionary for each | crash | fixed | 472e922 | `TestDictionariesThatFillTogetherKeepToTheBudget` in internal/query/scan | none |
| [Q4](q4-scratch-of-concurrent-scans.md) | Ordinary queries at once took a node to six times its memory, in scratch tables | crash | fixed | 472e922 | `TestAllScansShareOneBoundOnTheirTables` and `TestALongJunctionReusesItsBuffers` in internal/engine/vector | scans that find the shared room taken evaluate each row, which is slower |
| [Q7](q7-remembered-plans.md) | Remembered queries kept their plans, charged as 4 KiB each | crash | fixed | 4ed0e53 | `TestViewsKeepOnlySoManyLargePlans` in internal/query | none |
| [S10](s10-pending-deletes-outside-the-home-shard.md) | Only the home shard bounded its pending deletes | crash | fixed | 25abcf0 | `TestPendingDeletesAreCountedInEveryShard` in internal/ingest | none |
| [S13](s13-dropped-datasets-stay-in-the-shards.md) | Dropped datasets stayed in every shard that they had touched, without bound | crash | fixed | 25abcf0 | `TestWhatDroppedDatasetsLeaveInTheShardsIsLimited` in internal/ingest | a new quota; where a tenant has enough names to reach it, widening a dataset first reads up to 256 shards |
| [SL3](sl3-refusals-took-unbounded-keys.md) | Refused bulk items took keys and memory that no limit saw | crash | fixed | 7cdfe7f | `TestRefusalsCountAgainstTheKeysThatATenantMayHave` and `TestRequestsThatSaveNothingLeaveLittleInTheShards` in internal/api/elastic | Past 16,384 indexes in a minute that quotas refuse whole and that get no receipt, a tenant's bulk requests with another get 503 from that node |
| [T3](t3-planning-outside-the-budget.md) | Costly constants were worked out outside the scheduler and the budget | crash | fixed | 4ed0e53 | `TestPlanningIsCharged` in internal/sql | none |
| [T4](t4-blocks-that-decode-to-gigabytes.md) | A block that decoded to 3.6 GB killed query nodes and compactors | crash | fixed | 4ed0e53 | `TestTextIsChargedByItsDecodedSize` in internal/query, `TestRunsGoByDecodedTextAndByFields` in internal/compactor/plan | none |
| [T6](t6-flipping-partitions.md) | Flipping partitions appended every remembered key again | crash | fixed | 4ed0e53 | `TestChangingBackAndForthWritesEachKeyOnce` and `TestChangesOfPartitionsAreLimited` in internal/ingest | none |
| [T7](t7-long-deletes-on-many-partitions.md) | Ten long deletes on 64 partitions wrote 3.7 GB | crash | fixed | 25abcf0 | `TestLongConditionsAreLimitedByTheShardsThatKeepThem` in internal/ingest | none |
| [NM7](nm7-feeder-stuck-without-epoch-checks.md) | `kafka` never resumed from a broker that can't check leader epochs | hang | fixed | a12e28e | `TestFeed` in test/kafka | one small request every 5 s |
| [DV2](dv2-a-shard-that-was-down-kept-a-bar-up.md) | One shard that was down kept an earlier build's bar on batches up in all | hang | fixed | a1a3efcb | `TestAShardThatIsDownKeepsNoBarUpInTheOthers` in internal/writer | none |
| [A6](a6-addresses-of-joined-nodes.md) | Changing addresses stranded every node that had joined | hang | fixed | c77b942 | `TestTheFileDecidesTheAddressOfANodeThatJoined` in internal/control | none |
| [B6](b6-paused-writer-blocks-puts.md) | One writer that was paused in mid-upload made every blob node refuse all others | hang | fixed | 2b3df14 | `TestAPausedWriterHoldsUpNoOther` and `TestAPausedReaderGivesItsRepliesUp` in internal/rpc | a caller that stalls for 10 s in mid-request or mid-reply loses its connection, and its calls fail; requests may hold an eighth more memory |
| [B7](b7-full-log-was-never-trimmed.md) | Log disks that had filled with records were never trimmed again | hang | fixed | 09fb5dd | `TestALogIsFreedAfterAnotherProgramTookTheLastByte` in internal/log/logserver, `TestAFullDiskIsFreedWithNoOtherHelp` in test/scenario | none |
| [B8](b8-reserve-was-given-away.md) | A full blob node gave its reserve to new writes once its objects had died | hang | fixed | 09fb5dd | `TestTheReserveOutlastsTheObjects` in internal/blob/volume | none |
| [B10](b10-others-took-the-logs-room.md) | Whatever shared a log node's disk could take the room that freeing needs | hang | fixed | 09fb5dd | `TestALogIsFreedAfterAnotherProgramTookTheLastByte` in internal/log/logserver | each log node holds 5 MiB of its disk, plus the size of its state |
| [B15](b15-large-drop-never-collected.md) | On a slow blob store a large drop was never collected, and blocked all later collection in its shard | hang | fixed | 12c858b | `TestALargeDropIsCollectedFromASlowStore` in internal/retention | blobs are deleted 1,000 at a time instead of 4,096 |
| [B18](b18-large-puts-took-the-reserve.md) | Large puts that arrived together took the whole reserve | hang | fixed | 09fb5dd | `TestLargePutsAtOnceLeaveTheReserve` and `TestALargePutYieldsToANeighbourThatTookTheRoom` in internal/blob/volume | one `fallocate` for each large object, under a lock (a file system without it has the object's size written twice); not measured |
| [CK3](ck3-no-removal-to-repeat.md) | Batches were refused for good, with advice that could not be followed | hang | fixed | 17da947 | `TestConfirmingTheMembersEndsTheRefusalsAfterTheControlLogWentBack` in internal/api | once every log serves, `recover` asks every shard two more questions; the flag `--confirm-members` |
| [CN2](cn2-a-rewrite-outgrows-its-disk.md) | A rewrite that outgrows a full log disk never ends | hang | fixed | b7c047f | `TestAFullLogTakesRemovalsAfterItsStateGrew` in internal/log/logserver; `TestRoomIsKeptForAStateAsItGrowsAndShrinks` and `TestAStateThatOutgrewItsDiskCanStillShrink` in internal/log/core; `TestTheEstimateOfASnapshotCountsDeletes` in internal/shard | A log node's reserve grows with its states, and a nearly full one refuses writes and deletes that much sooner. On a nearly full disk a rewrite encodes each small state twice. |
| [K1](k1-erasure-stops-merging.md) | Once erasure fell behind the deletes, small blocks were never merged again | hang | fixed | 868acd1 | `TestABacklogOfErasureDoesNotStopMerges` in internal/compactor/plan, and the checker's `recovers` | none |
| [K4](k4-replay-past-a-checkpoint.md) | A query node replayed two million records although a checkpoint past all of them had been written | hang | fixed | ef79934 | `TestAReaderThatIsFarBehindTakesALaterCheckpoint` and `TestACheckpointThatIsSlowToLoadIsLoadedInTheEnd` in internal/replay | one question a second while a query waits for a reader that is 100,000 positions behind |
| [K6](k6-heap-at-the-limit.md) | A query node with a small budget spent half its time collecting garbage | hang | fixed | 510b2b9 | `TestCachesMakeRoomForWhateverElseIsLive` in internal/pressure, `TestANodeThatIsShortOfMemoryKeepsOnlyViewsThatPay` in internal/query | a node that is short of memory keeps smaller caches and fewer views |
| [L4](l4-follower-filled-its-disk.md) | A follower with a smaller disk filled it, and could never free it | hang | fixed | 09fb5dd | `TestAFollowerWithASmallDiskFreesItself` in internal/log/sim | a new message between log nodes; while one node is short of room its logs have one current replica fewer, and `status` fails |
| [L9](l9-slow-snapshots.md) | A slow snapshot deposed each sequencer in turn | hang | fixed | c77b942 | `TestALargeStateIsEncodedForOthersWhileTheNodeGoesOn` in internal/log/core, `TestABackupsAnswerCanBeBuiltLater` in internal/shard, `TestALargeControlStateCanBeEncodedWhileItChanges` in internal/control | none |
| [NA4](na4-until-now-is-quadratic.md) | A query with until_now went on for minutes after its timeout | hang | fixed | ea93d33 | `TestBoundingByNowGoesThroughAStatementOnce` in internal/sql | none |
| [NB6](nb6-hung-peer-stops-a-refill.md) | A peer whose disk hung all but stopped a blob node's refill | hang | fixed | a613663 | `TestAPeerWhoseDiskHangsDoesNotHoldUpARefill` in internal/blob/blobserver | repair gives a fetch 15 s plus half a second for each MiB, instead of 2 minutes, and leaves a peer that served nothing in that time alone for a minute |
| [ND1](nd1-quiet-shard-freed-slowly.md) | A quiet shard took up to three minutes to free a whole dataset | hang | fixed | 09fb5dd | `TestAQuietShardFreesItsBulkWithinAMinute` in internal/retention, `TestAMomentOfRoomDoesNotEndAFullDisk` in internal/blob/volume | up to three extra rounds of upkeep for each MiB that a quiet shard removes; a blob node stays degraded for 10 s after its disk was full |
| [ND2](nd2-slow-merge-held-removed-blocks.md) | A slow merge kept a removed dataset on full disks | hang | fixed | 09fb5dd | `TestASlowJobHoldsUpNoCollection` in internal/compactor | none |
| [ND3](nd3-refused-puts-left-copies.md) | Puts that a full store refused left copies that filled it again | hang | fixed | 09fb5dd | `TestRefusedPutsLeaveNoCopies` in internal/retention | one delete for each put that a full store refuses |
| [NK3](nk3-batches-refused-after-the-control-log-went-back.md) | Every batch was refused for good once the control log had gone back behind a forced removal | hang | fixed | 718c3a8 | `TestRepeatingAForcedRemovalEndsTheRefusalsAfterTheControlLogWentBack` in internal/api, `TestStoredRenumbering` in internal/control | a new kind of control record, written only in this case; forcing a blob node out also asks every shard a question |
| [NL1](nl1-half-the-voters-lost-in-a-move.md) | A log that lost two of four voters in the middle of a move waited for an operator | hang | fixed | c77b942 | `TestNoLogHasAMajorityOnOneHost` in internal/log/sim | none |
| [NM2](nm2-cost-of-digits.md) | A delete's exact arithmetic could cost a fifth of a second for each event | hang | fixed | af80366 | `TestADeleteMayNotKeepDigitsAtAnyCost` in internal/sql | a new delete with some hundreds of operators over fractions, or dozens over very long numbers, is refused. |
| [NP3](np3-bulk-request-never-passes-the-rate.md) | A bulk request for several datasets was 503 for ever, though all of it was saved | hang | fixed | feef114 | `TestARequestForManyIndexesPassesTheRatesAsAWhole` in internal/api/elastic | a flag in the message that passes a batch between ingest nodes |
| [NP11](np11-no-sequencer-on-very-slow-disks.md) | Logs stay without a sequencer while every fsync takes seconds | hang | fixed | c4440ab | `TestLogsElectASequencerOnVerySlowDisks`, and those in internal/log/sim/pace_test.go | While a majority's fsyncs take over 200 ms, a split or lost vote is retried after four of them (2 minutes at most), and not within 3 s. From 1 s, sequencers are not spread evenly again until the disks are quick. When all disks hang, appends wait for up to 30 s before they are turned away, and not 2 s. No format changes. |
| [NP12](np12-log-node-misses-the-replacement-of-its-peers.md) | A log node that was away while all its peers were replaced never became ready | hang | fixed | dcafecf | `TestANodeThatMissedTheReplacementOfAllItsPeersFindsItsLogs` and `TestAReplicaWhosePeersWereRemovedKeepsItsRecords` in internal/log/sim | A replica that has had no sequencer for a few seconds sends one small message to each live log node every 3 to 4.5 s. No format changes. |
| [NP13](np13-slow-to-be-sound.md) | A replica did not count as durable while a rewrite copied its chunks | hang | fixed | ff98336 | `TestAReplicaStaysSoundWhileItsChunksAreCopied` and `TestReplicasAreSoundSoonAfterSwampedDisks` in internal/log/sim | none |
| [NQ2](nq2-overtaken-while-it-waits.md) | A drop or a longer retention got 503 for as long as another caller kept sending PUTs | hang | fixed | b071429 | `TestACallWithAKeyIsNotOvertakenWhileItWaits`, `TestACallWithoutAKeyIsNotOvertakenWhileItWaits`, `TestAWaitingDropYieldsToItsRepeat` and `TestAWaitDoesNotHideARepeatThatCameBeforeIt` in internal/writer, `TestADropOfATenantIsNotOvertakenWhileItWaits` in internal/control | A call that waits 2 s counts as arriving at the end of that wait, so calls other than its repeat overtake it only from 2 s later than before |
| [NR10](nr10-recover-fails-under-load.md) | Under load, `recover --accept-loss` failed halfway, and left the shards refusing | hang | fixed | 62e1f6f | `TestRecoverOutlastsTheRestartOfItsPlanner` in internal/cli | none |
| [NU2](nu2-repeated-put-of-a-dropped-tenant.md) | A repeated PUT of a tenant that had been dropped since got 503 for an hour | hang | fixed | 9ce6972 | `TestARepeatedPutOfATenantSucceedsAfterItsDrop` in internal/control | none |
| [NV3](nv3-query-waits-for-its-own-plan.md) | A statement with a large plan waited for memory that it held itself | hang | fixed | e00c70e | `TestAQueryDoesNotWaitForTheMemoryOfItsOwnPlan` in internal/query | none |
| [NX1](nx1-sifted-request-never-passes-the-rate.md) | An OTLP or Loki request with one long value was 429 for ever | hang | fixed | cdc6b87 | `TestASiftedRequestPassesTheRatesAndIsSiftedAlikeWhenItComesAgain` in internal/api/elastic | none |
| [NZ1](nz1-large-shards-had-no-backup.md) | A cluster could not be backed up while one shard remembered over 6 million keys | hang | fixed | 3385d3d | `TestAStateThatIsTooLargeForABackupLeavesOutKeysAndRefusesThem` and `TestTheSnapshotForABackupFitsInOneBlob` in internal/shard | a backup has at most about 5 million keys for each shard. A dataset that lost some to that refuses unknown keys for the rest of their window, if it is restored so soon |
| [O1](o1-full-disks-were-not-freed.md) | Dropping data did not free full disks | hang | fixed | 09fb5dd | `TestAStoreThatTakesNothingIsFreed` in internal/retention, `TestAFullDiskIsFreedWithNoOtherHelp` in test/scenario | none beyond [the earlier work](../full-disks.md) |
| [O7](o7-growth-under-load.md) | Growing to 8,192 partitions under fifty times the load never finished, and answers missed the 5 s of freshness | hang | fixed | 868acd1 | `TestGrowthKeepsAnswersFresh` in test/scenario, with `SHARDLOG_FULL=1`, and `TestALongHandoverFinishes` in internal/writer | see S11 |
| [P1](p1-sick-gatherer.md) | An ingest node that could not reach the storage nodes made its shards unwritable through every ingest node | hang | fixed | 05ab031 | `TestARetryPassesOverGatherersThatCannotSave` in internal/ingest | for 30 s after a failed forward, small batches share fewer blocks |
| [P5](p5-sick-retention-worker.md) | A retention worker that could not reach the blob store kept its stand-bys from ever stepping in | hang | fixed | ce1c2e1 | `TestAStandbyStepsInForAWorkerThatCannotReachTheStore` in internal/retention | none. While the first worker is sick, rounds come every 30 s and not every 10 |
| [P6](p6-sequencer-out-of-reach.md) | A log node that only its peers could reach kept logs that nobody could use | hang | fixed | c77b942 | `TestALogNodeThatOnlyItsPeersCanReachIsUsedThroughThem` in internal/log/logserver | one more service between clients and log nodes |
| [RD1](rd1-idle-node-keeps-a-stale-pace.md) | An idle log node kept the pace of a disk that was fast again | hang | fixed | ff98336 | `TestAnIdleNodeDoesNotKeepThePaceOfADiskThatIsFastAgain` in internal/log/sim | a log node whose last fsync took over 200 ms writes a few bytes after each 5 s without a write, until one is quick. A record that comes meanwhile waits behind that fsync |
| [RF1](rf1-starved-nodes-gave-healthy-peers-up.md) | Starved nodes gave healthy storage nodes up for silent | hang | fixed | 2290478 | `TestAStarvedCallerDoesNotTakeItsOwnDelayForSilence` in internal/rpc, `TestAStarvedClientIsSlowerToTakeANodeForSilent` in internal/log/logclient | An ingest node, query node or compactor whose threads wait over 20 times as long as they run takes up to four times as long to give up a peer that really is silent: 6 s for a log node, and 16 s for others. |
| [RJ1](rj1-slow-shards-stop-new-datasets.md) | No dataset could be made while a tenant's directory took over a second to read | hang | fixed | c9a07d2 | `TestDatasetsAreMadeWhileShardsAreSlow` in internal/ingest | While a request waits for a silent shard, that tenant's other batches with new fields may wait behind it for 4 s in each round of its survey, where it was 1 s |
| [RJ2](rj2-one-large-request-shuts-out-small-ones.md) | One tenant's large request had every other tenant's requests refused | hang | fixed | d4099bb | `TestAConvertedRequestLeavesRoomForOtherTenants` and `TestAMisjudgedRequestLeavesRoomForOtherTenants` in internal/ingest/memory | While one request holds an ingest node past its ceiling, tenants that hold little may add a sixteenth of the ceiling to that |
| [RM2](rm2-slow-terms-and-a-needless-refusal.md) | Two fixes made an ordinary mean 900 times slower, and refused a replacement that uses no group | hang | fixed | 8ed9953 | `TestTheTermsOfATotalDoWithoutBigNumbers` in internal/sql; `TestOnceWrong/RM2_whole_matches` in test/reference | such a mean is still computed a row at a time, at about 30 times its cost before NF2. Under `min`, `max` or a percentile the same formula still takes `math/big`. |
| [RV2](rv2-a-repeated-key-took-quadratic-time.md) | A rule that repeated a key's name took quadratic time and memory | hang | fixed | f7e2364 | `TestGroupingKeysReadAnOutputOnce` in internal/sql | none |
| [S6, C4, B17](s6-c4-b17-workers-clocks.md) | Background work stopped, or orphans stayed, after a clock was wrong or stamps trailed | hang | fixed | 696b331 | `TestWorkGoesOnAfterTheClockIsSetBack` and `TestAWorkerRestsWhileStampsTrailAndThenCatchesUp` in internal/retention, `TestBlobsAreNotNamedByAWallClockThatJumps` in internal/writer | A shard with work ahead is looked at every 30 s |
| [S11](s11-handover-starts-over.md) | A repartition could go on for ever, since every waiting ingest node began it again from the first page | hang | fixed | b9c0454 | `TestALongHandoverFinishes` in internal/writer | a new section in the Open record, and one more question for each shard that gives up keys. Whoever takes over a stalled handover first waits 1 to 2 s |
| [SC2](sc2-creates-take-turns-at-slow-shards.md) | Many datasets that were made at once on slow shards got 503, though under every limit | hang | fixed | fa6a3b0 | `TestManyDatasetsAreMadeAtOnceWhileShardsAreSlow` in internal/ingest | A create beside a silent shard that has queued behind others may be refused one survey later than before |
| [SK1](sk1-aged-keys-keep-batches-out.md) | Keys that had aged out kept a full log node refusing batches | hang | fixed | b088951 | `TestKeysThatHaveAgedOutKeepNoBatchOut` in internal/ingest | A log node no longer counts keys that have aged out but are not yet forgotten. It holds those on top of its bound until the shard's next batch or `Release` |
| [TG4](tg4-rare-patient-senders-are-forgotten.md) | Beside slow storage and hasty senders, a patient sender that writes rarely is refused | hang | fixed | 5872766 | `TestHastySendersDoNotGetRarePatientOnesRefused` in internal/ingest | None |
| [SP1](sp1-a-window-refused-senders-that-were-being-served.md) | With slow storage, a congestion window refused the senders that were being served | hang | fixed | bcf0b7f | `TestHastySendersDoNotGetPatientOnesRefused` and `TestADeadShardDoesNotGetSlowBatchesForOthersRefused` in internal/ingest | In a true overload a window aims at the timeout of the most patient senders, so more of the hasty ones time out. With a third of them hasty, a simulated overload acknowledged about 65% of what fits, where it was 91%, and none without windows. |
| [SS3](ss3-failed-rehearsal-told-as-503.md) | A delete without a key whose rehearsal failed got 503 again and again | hang | fixed | d6b231d | `TestADeleteThatFailsItsRehearsalIsToldSo` in internal/writer | It still gets 503 for up to 2 minutes after the same delete was made, since that may be a try of it which is still under way |
| [SU1](su1-replanned-statement-unavailable-during-ingest.md) | A statement that was planned again for a long quotient was 503 while events arrived | hang | fixed | aefb582 | `TestAStatementWithLongQuotientsEndsWhileEventsArrive` in internal/query | during ingest such a statement may start again once, which makes four scans in all and counts in `shardlog_query_restarts_total` |
| [SV3](sv3-bulk-repeat-voided-itself.md) | A bulk request that was partly saved and partly too large got 503 for ever | hang | fixed | f4eb10c | `TestARepeatThatIsPartlyTooLargeSavesTheRest` in internal/api/elastic | A request of several indexes that gets 413 reads each one's receipt twice |
| [T1](t1-costly-rows-outlive-their-timeout.md) | Costly expressions over one value outlived their timeout and stopped all queries | hang | fixed | 4ed0e53 | `TestOneRowCanBeCancelled` and `TestOneRowCannotPileUpStrings` in internal/sql | none |
| [T2](t2-costly-deletes-stop-compaction.md) | Costly deletes stopped all compaction | hang | fixed | 4ed0e53 | `TestWhichConditionsANewDeleteMayHave` in internal/sql, `TestACostlySearchStopsAndItsTenantGoesToTheSlowQueue` in internal/compactor | none |
| [T5](t5-field-names-fill-a-shard.md) | One tenant's field names made a shard's state too large to checkpoint | hang | fixed | 4ed0e53 | `TestFieldNamesAreCountedOverAllShards` and `TestFieldBytesAreCountedOverAllDatasets` in internal/ingest | none |
| [T8](t8-too-many-datasets.md) | 200,000 datasets kept the workers busy for ever | hang | fixed | 4ed0e53 | `TestDatasetsAreCountedOverAllNodes` in internal/ingest | none |
| [T9](t9-idle-bodies-of-strangers.md) | Strangers' idle bodies held up honest writes | hang | fixed | 4ed0e53 | `TestRequestsWithoutATokenHoldNothing` in internal/api | none |
| [T10](t10-unmergeable-blocks.md) | Blocks with too many field names to merge were rewritten for ever | hang | fixed | 4ed0e53 | `TestFullBlocksAreNotMergedAgain` in internal/compactor/plan | none |
| [TB2](tb2-a-plan-for-each-large-subquery.md) | A statement was planned again for each of its large subqueries | hang | fixed | 44f1838 | `TestManyLargeSubqueriesTakeFewAttempts` in internal/relational, and `TestOwnRules/hostile_texts` in test/composite | In a statement with eight or more `IN (SELECT …)` that are too large to be filters, the small ones are not filters either. Its scans may then send more rows, and be refused as too large |
| [TK2](tk2-each-node-waited-for-one-paused-gatherer.md) | A sender waited 8 s on each ingest node in turn for one paused gatherer | hang | fixed | 2aa29be | `TestNoBatchWaitsLongForAGathererThatWasSilentBeforeItCame` in internal/ingest | A batch whose key is no UUIDv7 takes one more round trip, if its gatherer has saved none for the node in the last 2 s |
| [TN1](tn1-old-deletes-replayed-to-another-span.md) | An earlier build's deletes replayed to other verdicts | hang | fixed | 2cdc0ef | `TestStoredHistoryOfAnInheritedSpan` and `TestStoredHistoryOfARenewedSpan` in internal/shard | A delete without a key has one more byte in the log, which earlier builds can't read |
| [TQ1](tq1-a-barred-batch-failed-a-backup.md) | A batch that a drop had barred could fail a backup of a very large shard | hang | fixed | 0fad769 | `TestAnAbridgedStateFollowsABatchThatWasBarred` in internal/shard | None |
| [X3](x3-lost-block-stops-erasure.md) | One unreadable block kept other blocks' deleted events on disk, and in the end had every delete refused | hang | fixed | a95d8ab | `TestLostBlocksHoldUpNoOthers` in internal/compactor | deletes by time may take a dataset to twice its limit of pending deletes |
| [X4](x4-large-checkpoint-retried-for-ever.md) | A checkpoint that was once too large was tried again for ever | hang | fixed | 09fb5dd | `TestAShardIsCollectedOnceItsStateHasShrunk` in internal/retention | none |
| [A14](a14-commands-do-not-fail-over.md) | `status` and other commands did not fail over from a silent node | false comfort | fixed | 9aef578 | `TestACallFailsOverFromASilentAddress` in client | a command may take 15 s for each silent address |
| [B11](b11-removed-cache-files-stay-open.md) | A query node kept removed cache files open, so deleted events stayed on its disk | false comfort | fixed | 20f4e29 | `TestARemovedFileIsClosedThoughItsFolderIsNeverSynced` in internal/disk | none |
| [B13](b13-files-skipped-at-start.md) | Files that could not be read at start were forgotten, with the deleted events in them | false comfort | fixed | 073efeb | `TestFilesSkippedAtStartAreReadLater` and `TestAFileThatStaysUnreadableIsRemovedOnceReplaced` in internal/blob/blobserver | one flag in the reply to a comparison |
| [CM6](cm6-status-green-while-deletes-fail.md) | Status was green while S3 refused deletes | false comfort | fixed | b38f703 | `TestAStoreThatRefusesDeletesIsAProblem` in internal/retention | none |
| [CN1](cn1-late-put-brings-back-a-pruned-backup.md) | A PUT that S3 carries out late brings back the manifest of a pruned backup | false comfort | fixed | 8ba9150 | `TestALatePutBringsBackNoPrunedBackup`, `TestPruningThatStopsAtAnyStepLeavesOnlySoundBackups` and `TestAMarkOfPruningHidesNoNewBackup` in internal/backup | a place has one more small object, `pruned/NUMBER`, which takes a few more requests in each run; a pruned backup that is put back by hand counts only once that object is removed |
| [F1](f1-status-green-with-a-broken-store.md) | `status` called every node ready with wrong S3 credentials, with full disks, and with blocks missing | false comfort | fixed | 00b3f82 | `TestStatusTellsTheTruthOfTheBlobStore` and `TestStatusShowsWrongCredentialsForARealS3Server` in test/contract, and `TestAFullDiskIsFreedWithNoOtherHelp` in test/scenario | a probe of S3 every 15 s from each node, and a listing of each shard's blobs every 20 s |
| [F2, F3](f2-f3-metrics.md) | Counters of bad outcomes did not exist until they first counted, and `up`'s `/metrics` alternated between nodes | false comfort | fixed | 868acd1 | `TestMetricsAreWholeFromTheStart` in test/contract | none |
| [M4](m4-status-while-logs-are-short.md) | `status` succeeded while logs were a replica short | false comfort | fixed | c77b942 | `TestLogsAreUnsafeUntilARemovedVoterIsReplaced` and `TestTransfersOfLeadershipAreNotCalledUnsafe` in internal/log/sim, `TestStatusTakesAStorageNodesWordOnlyByTheCurrentList` in internal/api | operators wait for repair and for moves |
| [NB1](nb1-erasure-counted-afresh.md) | A blob node that restarted every few minutes never erased deleted bytes | false comfort | fixed | 073efeb | `TestErasureIsNotPutOffByRestarts` in internal/blob/volume | after a crash, the segments that were open are rewritten at once |
| [NB3](nb3-deleted-blob-comes-back.md) | A deleted blob came back when a node that had missed the delete returned | false comfort | fixed | a5ac222 | `TestADeleteOutlastsTheAbsenceOfANodeThatMissedIt` in internal/blob/blobserver, `TestHeldDeletesOutlastTimeAndRestarts`, `TestHeldDeletesHaveNoBound` and `TestStoredDeletesThatWereSpilled` in internal/blob/volume | While a peer is away, a blob node keeps 16 bytes on disk for each delete, in new files `DELETES` and `DELETES.N`. Past 524,288 of them, each put and each copy that repair compares takes about 20 small reads in each of a few files |
| [NB5](nb5-cache-files-that-fail-to-go.md) | A query node forgot cache files that it had failed to remove | false comfort | fixed | 5a603e6 | `TestFilesThatCouldNotBeRemovedAreTriedAgain` in internal/query/blockcache | nothing is cached on disk until an earlier process's files are gone |
| [NK2](nk2-shards-left-without-the-required-list.md) | A recovery or a removal could succeed although shards still took blobs by an old list | false comfort | fixed | 380081f | `TestANodeThatHasJustStartedRestoresALostRequireList` and `TestAPlainRemovalFinishesAForcedOneThatFailedHalfway` in internal/api | reconciling waits until its ingest node has read the control log, and appends a record to every shard if a blob node was ever removed; repeating the removal of a blob node does the latter too, and so needs every shard |
| [NP14](np14-no-page-for-unverified-tokens.md) | No alert fired for queries that a node refused because it could not verify tokens | false comfort | fixed | 6b1bd39 | the case of `ShardlogCallsUnavailable` in deploy/prometheus/rules_test.yml, which test/deploy runs, and `TestAQueryWhoseTokenCannotBeVerifiedIsCounted` in internal/api | one more alerting rule |
| [NP15](np15-status-lags-a-new-partition.md) | `status` succeeded for some seconds after a blob node had been cut off from its peers | false comfort | fixed | 4832b46 | `TestStatusSeesAPeerThatHasJustFallenSilent` in internal/blob/blobserver, `TestStatusWaitsForABlobNodesSlowPeer` in internal/api | For each `status`, every blob node makes one small call to each peer that shares its groups. While one is silent, `status` takes up to about 4.5 s longer |
| [NR11](nr11-backup-over-a-short-block.md) | A backup succeeded over a block that had been cut short, and could not be restored | false comfort | fixed | b67438b | `TestABlockThatWasCutShortIsCopiedAgain` in internal/backup | one `stat` for each block in a folder |
| [NY4](ny4-disk-cache-of-a-stopped-query-node.md) | A query node that was switched off kept deleted events in its disk cache | false comfort | fixed | 7a78ac8 | `TestTheFilesAreOfNoUseWithoutTheirProcess` in internal/query/blockcache | one pass of AES over each column that is written to the disk cache or read from it; a search of the files no longer shows whether the cache has dropped a column, so tests of that must go by the files' names |
| [P2](p2-status-green-in-an-outage.md) | `status` and `/readyz` were green while no batch could be saved | false comfort | fixed | 868acd1 | `TestANodeThatReachesNoLogIsDegraded` in internal/node, and `TestStatusTellsTheTruthOfTheBlobStore` in test/contract | none while the control log answers. Otherwise eight small questions a second from each ingest and query node |
| [SK3](sk3-one-fault-loses-spilled-deletes.md) | One failed read or damaged hash made a blob node forget many spilled deletes | false comfort | fixed | 4e6c167 | `TestARunsFaultCostsNoOtherDeletes` in internal/blob/volume | A file of spilled deletes is read twice when it is merged. One that is damaged stays as it is until the deletes are no longer held |
| [SN3](sn3-an-audit-blames-an-emptied-pane.md) | An audit reported a right view as wrong | false comfort | fixed | 9f30f6b | `TestAnAuditAcceptsAPaneThatDeletesHaveEmptied` in internal/query | none |
| [SS5](ss5-unknown-outcome-told-as-429.md) | A large `_bulk` whose outcome was unknown could get 429, which says that nothing was saved | false comfort | fixed | 6a0907e | `TestAnUnknownOutcomeIsNotToldAsALackOfMemory` in internal/api/elastic | None |
| [SX2](sx2-unknown-fields-beside-a-full-list.md) | Beside a full list of fields, an unknown name drew a warning and not an error | false comfort | fixed | 585d857 | `TestAnUnknownFieldIsRefusedBesideAFullList` in internal/query | Only once a shard has more than 16,384 fields of a dataset, which takes a `field_names` quota above the default. A statement with a name that no shard lists then fetches the lists. With `"unknown_fields": "error"`, as in alert rules, or if the name differs from a listed one only in case, it also searches the whole dataset for one event that has it. Such a field is refused as unknown as soon as its last event has gone, and not 30 days later |
| [K2](k2-readiness-flickered.md) | Log nodes were not ready for an instant during a routine handover | test | fixed | 09fb5dd | `TestReadinessOutlastsAnElectionAndNoMore` in internal/log/logserver | none |
| [K5, F6](k5-tests-took-each-others-ports.md) | One test could take the port of another's dead node | test | fixed | 09fb5dd | `TestClaimedAddressesAreKeptFromOtherClusters` in internal/launch | none |
| [K7, the log's five](k7-log-fixes-without-tests.md) | Fixed bugs could be put back, and the tests passed | test | fixed | c77b942 | `TestARetirementIsObeyedUnlessALaterAttemptHasBegun`, `TestANodeNoticesThatItsOldestFileIsGone` and `TestASnapshotGoesOverEntriesThatAFollowerWithGapsMatches` in internal/log/core, `TestASoleVoterNeverLeadsOneEpochTwice` in internal/log/sim | none |
| [ND4](nd4-hedges-failed-tests.md) | Tests that must know which query node serves a shard failed when it was hedged | test | fixed | 09fb5dd | `TestAStatementStartsAgainIfItsHolderDies`, `TestANextOwnerIsWarmWhenItTakesOver` and `TestAStandbyBuildsAllViewsOnceAQueryComesToIt` in internal/query | none |
| [ND5](nd5-writes-given-up-on-a-starved-node.md) | `up` gave up the writes of an ingest node that was only starved | test | fixed | d44b80a | `TestWritesWaitLongerThanReadsForASilentNode`, `TestAWriteWaitsForAStarvedNodeAndNotForAPausedOne`, `TestAScrapeWaitsForAStarvedNodeUnlessItsCallerCannot` and `TestPatienceLastsOnlyWhileANodeIsStarved` in internal/proxy, `TestAStarvedProcessIsToldFromAPausedOne` in internal/pressure, `TestABatchThatCouldOnlyFailWaitsForAStalledGatherer` in internal/ingest | a write that waits on a paused ingest node gets its 503 after 8 s, not 3. Through `up`, a call or a scrape waits up to 30 s for a node that is starved of processors. A batch whose key is no UUIDv7 waits 8 s, not 4, for a paused node that it was forwarded to, and ingest nodes keep a second connection to each other for such batches |
| [ND6](nd6-stalled-node-taken-for-stopping.md) | A node that had just stalled was taken for one that is stopping | test | fixed | 0ea9633 | `TestANodeThatHangsUpAfterAStallIsDialedAgain` in internal/api | a node that really is stopping is given up on 0.6 s later at most |
| [NP16](np16-checker-misses-a-full-disk.md) | The checker could fail a sound run because it missed that a disk had been full | test | fixed | 6b1bd39 | `TestAFullDiskCountsIfANodeSaidSoAtAnyTime` in test/check/nemesis; `go run ./test/check --seed 107002 --also all --doom log-majority-silent-or-lost` | none |
| [NU3](nu3-demo-suggests-a-query-too-soon.md) | On a slow machine the demo suggested a query that had no rows yet | test | fixed | 4e3901a | `TestTheDemoHasRecentEventsBeforeItSuggestsAQuery` in internal/cli | none |
| [RF2](rf2-a-test-of-paused-writers-raced.md) | A test of paused writers failed now and then on busy cores | test | fixed | 5df0b57 | `TestAPausedWriterHoldsUpNoOther` in internal/rpc | none |
| [RH1](rh1-sparing-tests-skipped-the-survey.md) | The tests of sparing no longer needed another shard's retention or erase_within | test | fixed | c868924 | `TestGivenUpBlocksAreSparedUntilAnErasureMayConcernThem` in internal/retention | none |
| [RU1](ru1-tests-on-a-suspended-machine.md) | Two tests failed when their machine was suspended for 7 s | test | fixed | ad90881 | `TestTheRecordsClockCountsASuspensionAndNeverGoesBack` in test/check/history | none |
| [RU2](ru2-put-races-the-removal-of-its-folder.md) | On an S3 server that keeps files, a put beside a delete failed, and a healthy node was unready | test | fixed | 6f2f7cd | `TestAPutSucceedsWhileItsNeighboursAreDeleted` in test/s3 | none |
| [SC4](sc4-a-fault-that-no-client-need-notice.md) | A run of `restart-beside-dead-log` alone was invalid when the cluster did well | test | fixed | d758626 | `go run ./test/check --faults restart-beside-dead-log --seed 1 --duration 0s` | None |
| [TA2](ta2-damage-that-a-rewrite-replaced.md) | A test waited for damage that a routine rewrite had replaced | test | fixed | b7c047f | `TestDamageIsFoundWhileRunning` in internal/log/logserver | None |
| [TB1](tb1-a-test-that-measured-the-machine.md) | A test of exact answers measured the machine's speed, and could take minutes to check its record | test | fixed | 6e2d3e8 | `TestEveryAnswerIsExactFreshAndMonotonic` in internal/query | None |
| [TB3](tb3-a-refusal-that-raced-its-timeout.md) | Under the race detector, a test's refusal for size raced its timeout | test | fixed | aa9ff0b | `TestOwnRules/many_events` in test/composite | None |
| [TC1](tc1-status-called-a-slow-node-not-ready.md) | `status` failed for a healthy node that was slow for two seconds | test | fixed | 48dea76 | `TestStatusWaitsForASlowNodeAndNotForAPausedOne` in internal/api | while a node is paused, `status` and `GET /v1/cluster` take 8 s, not 2. So does each look at the members by `host --join` and `node remove`. A node that is dead or can't be dialled is reported as soon as before |
| [TC2](tc2-grafana-test-needed-a-quiet-node.md) | `TestPostgres/grafana` failed on a node that was short of processors | test | fixed | 9685552 | `TestPostgres/grafana` in test/postgres | none |
| [TC3](tc3-the-demo-took-minutes-to-start.md) | On a slow machine the demo took minutes to say where to look | test | fixed | e95a4cb | `TestOnlyASlowMachineLeavesAGapInTheDemosPast` in internal/cli | on a machine that can't make up the demo's 15 minutes of past in 15 s, its charts open with a gap |
| [TC4](tc4-a-cancel-during-the-check-of-a-token.md) | A PostgreSQL statement that was canceled while its token was checked said "try again" | test | fixed | a4e0e41 | `TestAStatementCanBeCanceledWhileItsTokenIsChecked` in internal/api/pgwire | none |
| [W7](w7-stored-formats-unpinned.md) | No test pinned a stored format | test | fixed | 9418ea5 | `TestHashesThatPlaceThings` and `TestClusterStoredByBc6673b` in test/stored, and stored_test.go in each package that has a format | none |
| [A16](a16-public-certificate-not-served.md) | A name that was once given to `certs --also` never got `public.crt` | docs | fixed | b7ff074 | `TestThePublicCertificateWinsForAllButTheMachinesOwnName` in internal/certs | none |
| [F4, F5](f4-f5-benchmarks.md) | The benchmark's checks of levels passed steady growth, and its page cited a tag that a clone lacks | docs | fixed | 868acd1 | `TestSteadyGrowthIsNotLevel` in bench/report | none |
| [NP10](np10-repeated-put-of-a-rule.md) | A repeated PUT of a rule can be refused although its first try succeeded | docs | fixed | 5c41dee | `TestARepeatedPutOfARuleSucceedsAsItsFirstTryDid` in test/contract | none |
| [NW4](nw4-repeated-put-meets-a-quota.md) | A repeated PUT could be refused although its first try had succeeded | docs | fixed | debac43 | `TestARepeatedPutIsNotRefusedByAQuota` in internal/writer, `TestARepeatedDefinitionIsNotRefusedByAQuota` in internal/alert | none |
| [OTLP, admitted](otlp-same-bytes.md) | Requests with the same bytes count once, and records that are batched again count twice | docs | not a bug | 9e55f2b | `TestAKeyGoesByTheDecompressedBytes` in internal/api/otlp | none |
