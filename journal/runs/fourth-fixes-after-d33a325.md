# The fourth fixes after d33a325

[Another model read](review-of-the-fourth-fixes.md) the changes to tests.

## Outside tests of 3877280e, by models

- **The earlier scripts:** 215 of 218 held. OPS2 and S13 (KN49) failed, and Q0, whose model takes `1e300` for an integer.
- **A record against the promises:** AUD1 to AUD6. Seven runs with 208,404 requests and 113 faults held. With probes, 41 of 205 promises held, 147 held in the part that was checked, 9 were broken, and 8 were not checked.
- **Clients:** DRV1 to DRV8. 125,440 events counted once through 45 kills and pauses and 2,112 cut connections, and 6,035 queries agreed with PostgreSQL. Not reached: JDBC, gRPC and Slack.
- **Operator's tools:** RUN1 to RUN3. 30 restores, 30 losses of log disks, three upgrades under faults, TLS and a failing mock of S3 held, under light load.

## Outside tests of the fixes, by models

They made 15 finds, of which 13 came with the fixes: ZAP1 to ZAP7, RIP1 to RIP4, and END1 to END4. The fixes of RUN3 and of UPG2's rest were undone.

Nobody tried to break the fixes of the RIP and END bugs, ZAP1, ZAP4, AUD1, AUD3, AUD5, RUN1, RUN2, KEE7, BAK3, LED6, SHP2, or that of KN19's double count.

## Leads

- After a restore, one resent document got 409 and was absent.
- By reading, `takePlainKey` racing a drop may bring back the dataset's name.
- A repeat that small batches starve at a rate limit for a whole key window may count twice.
- After unmuting, PagerDuty got each retold trigger twice, in one run.
- With one blob node paused, a dropped tenant's bytes stayed on a healthy one for the 120 s that were watched.
- `array_append(a, '7')` gives asyncpg strings, and its `to_timestamp($1)` was 1 µs low.
- DuckDB's Parquet v2 with large `uint32` values was refused.
- One `restore` into S3 failed on a passing `SlowDown`.
- After the control log was lost, `recover` blamed the machines' clocks.
- A bad token with a stalled body now gets 503 after 15 s, and not 401.
- The probes of P64 and P138 each failed once on starved cores.
