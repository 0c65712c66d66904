# The second fixes after d33a325

## Outside tests of 17b7f47c, by models

- **A record against the promises:** PRM1. Four runs on 3 to 6 hosts had about 160,000 requests, 55,000 recomputed answers and 85 faults, with PostgreSQL clients, exports, sources, shippers, tails, replacements and weights. Over half of the promises were checked, many in part. One partial answer without its home shard was flagged, probably since the checker assumed no weight; it was never recomputed. Not reached: Kafka, clocks, rates, sign-in, the page, upgrades, coded blobs, S3, recovery and regrouping.
- **Clients and alerts:** ALR1 to ALR7. All four kinds of target, the Go client, exports, and Kafka on a mock held under faults. No real Kafka, Vector or Fluent Bit could be installed. Little of the page was run.
- **Operator's tools:** BAK1 to BAK7. S3 behind a faulty proxy, about 50 accepted losses, rolling upgrades, and 2,000 deletes of d33a325 held.

## Outside tests of the fixes, by models

- **Recovery and `send`:** RCV1 to RCV9. The fixes of KN19 and KN25 held, and KN18's main path. Not reached: OPS20, KN12's race.
- **The fence and the log:** FNC1 to FNC5. 30 faults under load held, as did an upgrade from d33a325 and back, and the fixes of FXB4, FXB5, KN36 and mended copies. Not reached: CM8, KN48, NR7, KN17's disagreements, KN37.
- **Ids and large requests:** IDS1 to IDS4. 300,000 events that were batched anew counted once under faults, and slices held.

Nobody has tried to break the fixes of the PRM, ALR, RCV, FNC and IDS bugs, of BAK2 to BAK4, BAK6 and BAK7, or of TA1, TJ1, TJ2, RE1, CHK1, CON12, WP1 and PAG14.

Leads:

- A dropped dataset that is loaded again with the same ids gets 201 and stays empty. That is documented, but it lasted 56 s with a window of 30.
- Past the room for ids, a resend evicts the claims that it is about to need, so all of it doubles.
- A fenced cluster still acknowledges deletes. `--accept-loss` on a clone from before `finalize` may turn the fence off.
- A copy of a running `up` folder once needed `--accept-loss`.
- A finished delete that is repeated with `acknowledged` after the replay period gets 409. `hasGoneBack` stays true after any earlier rollback.
- Deleting one user resolved another's paused alert, when `HAVING` depended on both.
- From reading: an event that is saved while a delete is checked could also be wrongly deleted, as in RG6. `alert test` goes by default limits. RP1's argument leaves out dropped tenants, and removed targets past the 64th.
- Two long `whale` runs missed the levels for memory and for the logs' length.

## Failures on a stalled machine

For a quarter of an hour the machine had a load average of 600 to 1,100, up to 40% stolen time and a saturated disk. These failed then, and were not changed. The stall is the likely cause, but none was traced.

- `TestBackupsUnderLoadAndKillsRestoreExactly`, twice: "a drill paged someone", and a muted restore that kept three undelivered changes.
- `TestKafkaAndSendFillTheGapsOfALoss` waited in vain for `send`. `TestEachMessageCountsOnceThroughFaults` did not end in four minutes.
- An outside fault run, whose appends stalled for minutes after a disk was wiped. Its seed held on tmpfs.

A fix of KN45 (e23a555a) hid events, which three runs of the checker showed. a2bb1bf3 undid it.

## The outside tests' scripts

Of 218, run 16 at a time on a busy machine before the last fixes, 208 held, and S2 when run again. FLO3, OPS2 and S13 failed, and are open. CHK1 failed, and held after its fix.

- Q0's seed 434224524 failed on `-2.5E+288`, against the exact digits of the same float. d33a325 fails that seed likewise.
- L4 was unsure three times, and holds on 17b7f47c. It waits for under 100 retained records, and found 258. That fits the fence's claims in the control log, which keeps up to 4,096. No adapted copy was run.
- REC1, REC2 and X0 were unsure: too few answers, too few exports, and an error in the script that was not traced.
