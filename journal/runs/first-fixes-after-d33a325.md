# The first fixes after d33a325

## Outside tests of d33a325, by models

- **Core:** one light run with 35 faults found nothing. Leads: a tail counts a lost block as `missed`, and a view may keep a warning whose rows were deleted.
- **Clients:** CLI1 to CLI5. Values sent by OTLP, Loki, `_bulk` and Arrow came back exact.
- **Operator's tools:** ADM1 to ADM8. Power cuts in backup and restore, and erasure from fragments, held.

## Outside tests of 0b612c15, by models

- **Core:** COR1 to COR5. Two recorded runs (3 and 7 hosts, 74,000 requests, 32 faults) kept the promises that their checker knows, about a quarter of all. The fixes of CON2, CON3, STR1, REC1, STO6 and STR3 held. Leads: each replacement resets the autoscaler, and `locate` ignores a deletion's list version.
- **Clients:** CNX1 to CNX10, five of them made by the fix of INP2. gRPC saved 983,790 spans once under kills and pauses, and 65 highly compressed bodies did no harm. The fixes of KN2, KN6, CON1 and OUT1 to OUT3 held.
- **Upgrades:** UPG1 to UPG7. A rolling upgrade from d33a325 and back lost nothing under faults. Its checker failed three `GET`s of rules that look like REC4, which was not traced. The fixes of STO1, STO2, OPS3 and OPS13 held. Leads: `recover` advises a removal that three hosts refuse, and voided deletes may bring erased bytes back until `--discard-given-up`. S3 was not tried.

## Outside tests of the later fixes, by models

- **SQL, access and shippers:** FXA1 to FXA12, ten of them made by the fixes. Those of SQL1, SQL2, SQL4, SQL6, CLI2, CLI3, KN10, CHK2, CHK3, INP3, CON10, TEA1, TEA15, TEA18 and KN22 held.
- **Logs, alerts and tails:** FXB1 to FXB7, three of them made by the fixes. 37 drains through a joint configuration held under faults, as did a recorded load with 33 more, and the fixes of REC3 and STR5. That record had no PostgreSQL clients, exports, sources or shippers. Lead: two dead voters in one zone may be enough for FXB4.

Nobody has tried to break the fixes that this page does not name. They include those of the ADM, COR, CNX, UPG, FXA and FXB bugs, most alerts' bugs, the page, files' readers and `kafka`.

Leads from reading: calls on tokens and groups don't note a 429, as COR2's did not. `alert test` uses the default `alerts_per_rule`. For a field of both text and objects, `||` gives NULL for the objects above a scan.

## The outside tests' scripts

Of 218, run 18 at a time before the FXB fixes, 212 held, and STO7 held when run again alone. CHK1, FLO3 and OPS2 failed, and are open. S13 failed: a new compactor held 27 MiB more after 140 drops, against 24 for d33a325, which passes. That is KN49. REC2's script was unsure twice, since too few exports finished.

One run of the checker after the FXB fixes failed `recovers`, since a paused log node ended on SIGHUP. The shell that had started it had exited, which would explain that. It was not proved.

## Tests that were corrected

A model that wrote none of them read every change to an earlier test. It found seven looser, and those were made strict again. Two of its points stand:

- Five lanes have more cores. CI2's cause was found and fixed first, and shown on two cores.
- The checker now begins at the latest cluster version. Only test/upgrade runs a cluster that is not finalized.

`TestRemovingHostsLeavesRoomForNewObjects` once waited in vain for dead bytes to be reclaimed, since those count holes that are already free. Its setup was replaced.

The checker's run with coded blobs and `--also all` passed four times, and then failed `fresh` twice on very crowded cores. That was not traced, and the run is not in CI. Reverting a70463d6 adds it.

## An earlier fix of CON9, SQL1 and SQL2

Commit 3259678c is in the history. It wrongly refused deletes such as `(n * 0.5)::int = 3` over integers.
