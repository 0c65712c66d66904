# SU1: A statement that was planned again for a long quotient was 503 while events arrived

- Status: fixed
- Kind: hang
- Test: `TestAStatementWithLongQuotientsEndsWhileEventsArrive` in internal/query
- Cost: during ingest such a statement may start again once, which makes four scans in all and counts in `shardlog_query_restarts_total`

**How it showed.** `SELECT count(*) FROM (SELECT max(ns / 1e9) OVER () AS x FROM live) t WHERE x > 5` was `unavailable` in 9 of 22 tries on a healthy cluster with four senders,
saying that query nodes kept failing. No rows or positions were wrong. The fix of [SQ1](sq1-heartbeat-thresholds-refused.md) caused it, and no release had it.

**Cause.** A plan with one scan holds no snapshot, since nothing will read the shards again. SQ1 plans such a statement again, and the second plan's scan has another text.
It read newer positions, the coordinator saw that and started the statement again, and each of the nine tries went the same way.

**Fix.** A statement that has started again holds its snapshots, however few scans its plan has. That covers any reason for a second scan, and costs the usual statement nothing.
