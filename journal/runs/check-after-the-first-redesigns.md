# The check after the first redesigns

This check was model-run, by a tester that wrote none of the code. It aimed at marks, deletes that are repeated by position, what rules
tell their targets, and views.

**No acknowledged event was lost or counted twice, no answer was wrong, and no position went back. One deleted event came back.** That
was fixed in 36ddd9b4.

## The find

A document with an id was deleted and erased, other ids pushed its claim out of their room, and a shipper sent it again within the key
window. It got 201 and was back, against promise 20. No fault was needed. c1638c7 gave 409 in the same story, though only for ids near a
thinned claim. Since 36ddd9b4 the reproduction gets 409, and run 19, which repeats run 6, shows no revival.
[KN8's page](../bugs/kn8-batched-anew.md) has the fix. The cases that docs/shippers.md still lists as limits were not tried.

## What is promised, and how it was checked

| Promise | Check |
| --- | --- |
| 1, 4, 114, 155. An event with an id and a time, or a timed one in the same keyed request, counts once while it is stored | Every few seconds each dataset lists all of its events. None may be there twice, and each acknowledged one must be there unless a delete or a rollback may have taken it |
| 82. A new event is not refused for its company | A 409 needs an earlier try, and a delete or a drop that matches |
| 20, 21, 23, 28. Deleted events stay so, and no others go | The same lists. A resend within the key window must not bring one back |
| No mark is visible | `SELECT *`, `to_jsonb`, the known fields and an export |
| 13–16, 24, 88, 92. Answers are exact, fresh and in order | Five repeating queries are recomputed at each answer's positions, `now` and `expired`, with events up to three days late |
| 83, 118, 131, 156. A repeat by positions takes only what the first took | Deletes are repeated, newest first, beside senders and a fault. Each must report its first positions, and later answers must equal a recomputation with the deletes at those |
| 23, 61, 63, 64, 128. Tokens and tenants after a rollback | Revoked, expired, lost and dropped tenants' tokens never work, a good one does, and new tenants and namesakes are empty |
| 78–80, 107, 108, 164. Rules | Each change is recomputed. Ids, `seq`, positions and alternation are checked for each target, added targets must be told, every `unknown` must end, and targets must agree with the rule at the end |
| 138, 169. Upgrades | From c1638c7 host by host, back, forward again and `finalize`, all under load |

## Method

Three hosts on loopback (four in the runs of rules) ran real processes with 8 shards. Senders used `_bulk` with ids, without and mixed,
OTLP spans, and keyed batches. They resent old events in the same bytes, in other batches and through two nodes at once, and gave up on 5% of
requests after 20 ms. Deletes, drops, repartitioning and added webhooks went on throughout. The receiver refused a tenth of its calls.

"Faults" are kills and pauses of one to three nodes, and kills of a host. A "loss" pauses one log node, later wipes the other two, and accepts the
loss. In a "dark loss" all other nodes restart too. H means `--hurry`, and the time is the key window. "Resent" counts further tries of
events. "Answers" are recomputed answers plus whole lists. Up to three clusters shared four cores of a crowded machine, so timings are rough.

## Runs

| Run | Commit | What | Events | Resent | Answers | Verdict |
| --: | --- | --- | --: | --: | --: | --- |
| 1 | 0517db52 | No fault, H, 15 s | 9,100 | 11,736 | 347 | Pass. Nine spoiled copies of its record all fail, as they must |
| 2 | 0517db52 | Faults, H, 15 s | 22,248 | 28,047 | 827 | Pass |
| 3 | 0517db52 | Restore, faults, H, 15 s | 15,140 | 25,462 | 771 | Pass |
| 4 | 0517db52 | Loss, faults, H, 15 s | 14,655 | 23,115 | 745 | Exact. Failed by the test's error (a) |
| 5 | 0517db52 | Upgrade, faults, H, 1 h | 16,760 | 22,831 | 786 | Pass |
| 6 | 0517db52 | 1,100,000 more ids than these, past their room; faults, H, 1 h | 17,748 | 22,846 | 795 | **Fails: the find** |
| 7 | 5fbad7cb | Loss, faults, 10 s | 26,694 | 39,009 | 861 | Exact. Failed by the test's errors (a, b) |
| 8 | 5fbad7cb | Rules: some or all query nodes killed or paused | 7,212 | | 713 | Pass |
| 9 | a9d02c86 | Rules: standbys, logs down, all query nodes paused | 8,742 | | 854 | Exact. One outage was too short to judge (c) |
| 10 | a9d02c86 | Dark loss, half of the repeats, restore, all repeats; faults, 5 s | 42,768 | 66,209 | 991 | Pass |
| 11 | a9d02c86 | Each ingest node paused for 42 s beside a second fault, H, 2 s | 28,850 | 40,013 | 1,094 | Pass |
| 12 | b76356e5 | Restore, half of the repeats, loss, all repeats; faults, H, 5 s | 23,474 | 43,176 | 962 | Pass |
| 13 | b76356e5 | Retention of 80 s, faults, H, 5 s | 15,431 | 20,269 | 1,193 | Exact. Failed by the checker's errors (d) |
| 14 | b76356e5 | Upgrade, faults, H, 20 s | 30,632 | 11,096 | 1,305 | Pass |
| 15 | 61869de0 | Rules: logs and some query nodes paused for 95 s | 1,590 | | 226 | Pass |
| 16 | f2a78156 | Loss, faults, H, 5 s | 24,664 | 54,581 | 1,222 | Pass |
| 17 | b8a34e22 | Upgrade, faults, 1 h | 42,430 | 59,463 | 1,761 | Pass |
| 18 | b8a34e22 | Dark loss, faults, H, 1 h | 22,222 | 33,625 | 961 | Pass |
| 19 | 17769de7 | As 6, with 1,345,000 more ids | 21,964 | 30,322 | 866 | Exact. One 409 was flagged (e) |
| 20 | 17769de7 | Restore, faults, H, 5 s | 27,745 | 42,312 | 1,086 | Pass |

- (a) The test expected a tenant from the lost time to be gone. The control log goes on from what running nodes have, so it had rightly
  survived. In run 7 the test then dropped it without the epoch, which is refused. Later runs check both outcomes.
- (b) The test took the 404 of a dataset that it had just dropped for a failure. That now counts as an empty list.
- (c) With two log nodes and two of four query nodes paused for 32 s, no notice came before the end. A node that may be cut off waits a
  minute. In run 15 the same fault gave its notice after 70 s. Other outages gave theirs after 12 to 16 s, and one paused query node cost none.
- (d) The checker wanted the position of a shard that the dataset had left once all of its events had expired. It also measured expiry from
  a slow query's `now`, and not from its reply. With both corrected, the same record passes.
- (e) A request of one document without an id came again, and was told that nothing tells it from a retry. The event was stored once. That
  is the documented answer for a whole-second time, which 30% of batches had. The record lacks that event's time, so this is inferred.

The corrections of (a), (b) and (d) have not been checked by anyone else.

## Single stories

- **26 resends past the key window** (2df1c969 and 17769de7) behaved as documented: other content under the key, UUIDs, a deleted or expired
  part, a drop, a replacement, Loki, OTLP logs, `equal_requests`, reordered fields, and batches in which only some events have ids or times.
  A first try on 5fbad7cb was void, since it waited 20 s, and keys last about 34 s longer than their window.
- **A `_bulk` of 100,000 documents** (f2a78156) counted once when it came again past the window to a node with much more or much less
  memory. With ids on half of them, one such resend to a small node took 46 s, where the first try had taken under 2 s.

## Not reached

Partitions, wrong clocks, losses of power, full or damaged disks, TLS and S3. Slack, PagerDuty, Alertmanager, silences, templates and
`unverified` ends. The discarding of given-up blocks, `shardlog delete --positions`, and a rollback to before `finalize`. A backup from
c1638c7, and quotas beside marks. Marks in tails and on the PostgreSQL port, regrouped blocks, and views of percentiles or floats.

Runs lasted under six minutes. Apart from the extra ids, they sent a few hundred events a second. An accepted loss kept most batches of the lost
time, so runs 16 and 18 lost only 4 and 5 of the recomputed dataset's batches, against over 100 in each run with a restore. Answers between a rollback
and the end of its repeats were not recomputed, though their lists were checked. The order and alternation of a rule's changes were not
checked after a rollback.
