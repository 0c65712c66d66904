# The third fixes after d33a325

CI refused 06393fd9 for [CI9](../bugs/ci9-long-requests-beside-floods.md), so the second fixes go with these. [Another model read](review-of-the-third-fixes.md) the changes to tests.

## Outside tests of 06393fd9, by models

- **A record against the promises:** LED1 to LED7. Eight runs had about 230,000 requests and 121,000 recomputed answers, none wrong, with three rolling upgrades under faults, coded blobs on 7 hosts, revocations and full disks. Of 205 promises, 28 held, 68 held in part, 9 were broken, and 100 were not checked.
- **Clients:** SHP1 to SHP11. Two runs with 70 kills and pauses held for documents, spans, files, Kafka, replacements and a tail, as did 101 variants of files, a real Alertmanager and the README's commands. Not reached: network cuts, Loki, and foreign Parquet or Arrow.
- **Operator's tools:** KEE1 to KEE7. All six releases' data opened whole, as did the backups of the five that have them. Power cuts in upgrades, backups and restores held. Erasure on a 4+2 cluster had two hits in 15 cases: one was bytes shared with a live block, and the other looked alike but was not traced. Not reached: S3, TLS, `--rewind`.

## Outside tests of the fixes, by models

- **Logs and SQL:** BRK1 to BRK6, of which four came with KN11's fix. REV2, FNC6, BAK3, CHK9, CON12 and FLO3 held.
- **Ids and alerts:** PRB1 to PRB7. KN8 and KN4 held, and 14,510 documents that were batched anew counted once under 53 faults.
- **The record again,** on 4110c1e6, before the fixes of the BRK, PRB and LST bugs, KN31 and KN65: four runs with 62,454 requests and 43 faults held. The same model found LST1 to LST5 in the fixes of SHP1, KEE3 and KEE4.

Only read, or not reached: the fixes of REV1, REV3, RG6, KN15, KN21, KN29, KN31, KN35, KN41, KN44, KN65, TRM1, IDS3, IDS4, LED5, FXB3, RP1, PAG14, SHP3 to SHP8, LED2, LED3, KEE5, KEE7, CI10, and the BRK, PRB and LST bugs.

## Leads

- `OnOldDisks` passes over logs that are superseded or lack an intact majority, so an idle log beside those may resume.
- A shard that hands keys over may age them while their taker is down. Keys did not age while partitions changed every second.
- KEE2's `isPast` compares stamps with the caller's time, as LST5's cause did.
- Through asyncpg, `coalesce(a[3], a[1])` over a subquery's `array_agg` gave the string `'1'`, in one run.
- A known key with `Shardlog-Waited` past its life once got 503.
- By reading: a delete by user misses a stand-in's `body` (BLK1), and rsyslog overlooks KN8's 409 for a new event (BLK2).
- Of three racing replacements, with fsyncs of 1.5 s, one got 503 after 120 s.
- Three counts of usage were higher than the record's checker expected, and are unexplained.
- The checker's damaged fragments take from 9 to 85 s to mend.

## Failures on starved cores

None of these tests was changed.

- test/contract ran under the race detector on two cores, beside a cluster of 256 shards and a browser. Four tests failed, each on a deadline: `TestHostsOutliveTheirFounders`, `TestTheAuditLogOutlivesEveryProcess`, `TestAnswersGoByOneRecentDefinitionWhileNodesFail` and `TestARunningClusterIsGivenZonesAndAHostJoinsOne`.
- `TestRolesUnderFaults` failed once in about 420 simulations with CHK9's fix. TRM1 is the inferred cause.
