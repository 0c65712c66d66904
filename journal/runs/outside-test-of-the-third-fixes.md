# An outside test of the third fixes

One model that wrote none of the code had about 25 minutes, three shared cores and a build of 31d70b13. It injected no faults of disks, and its load was light. It found [LST1](../bugs/lst1-a-time-misses-itself-in-an-array.md) and [LST2 to LST4](../bugs/lst2-lst4-a-gap-is-evaluated-on-rows-that-never-were.md), and saw no loss.

| What held | How it was tried |
| --- | --- |
| Deleted samples | Old keys, new keys and UUIDv7s from fast clocks, across deletes, drops and four partitions |
| Late resends | 240 combinations of protocol, ids, times, limits and deletes. Only events without times deviated, as ONC7, WRI1 and the documented limit say |
| Tombstones | About 900 deletes with resends while nodes were killed, and one restore. No metric shows whether tombstones were joined |
| Rules on data that only grows | Plain windows, and those under `OR` or in `HAVING`, through pauses and restarts |
| Times on the PostgreSQL port | 1,701 forms of query. They differed only by LST1, the documented case of a subquery, and the order of text |
| Joins in PromQL | VAL1's query, with 360 changes of pod |

**Not reached.** Readiness was only read. The fixes of ONC1, ONC2, ONC6, VAL3 and VAL4 were not run, nor were resends by OTLP.

**A lead, by reading.** A delete that is repeated by positions bars only the times that the backup had. Later samples that were deleted, and then lost in the restore, may return once the replay period ends.
