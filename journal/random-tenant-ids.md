# A purge proves a drop

## The problem

The control log can lose a tenant's drop after some shard has purged its events. The shard's note of the purge shows that, unless the log
once came back on old disks and gave the id out again. So the purge had to be later than the tenant's first audit entry, which compares two
clocks ([BCK4](bugs/bck4-a-short-leap-hides-a-lost-drop.md)). And the tenant's token worked until somebody had looked
([BAK3](bugs/bak3-a-cut-off-recovery.md)).

## Ids

From cluster version 4 an id has 32 random bits, and any purge of it proves its drop.

- **Wholly random ids** were the plan. A dataset's home is a hash of its tenant's id, so every run of a test or a benchmark would have got
  another placement, and some tests choose their sizes by it. The id therefore keeps 20 bits of the count, and placement hashes only those.
  Two ids are equal only if the count recurs and the random bits agree too.
- **A bit that no count reaches** marks such an id, so neither log needed a new field, and old records replay alike.
- **"Any purge that is written under version 4 proves the drop, also of a counted id"** was planned, and is wrong. The control log can go
  back to before `finalize`, where it counts again. The new owner of an id would then be dropped for its forgotten owner's purge, and lose
  everything. So counted ids keep the comparison of times.

## Tokens wait

The control state has the position after which the shards' purges were last read. While that is from an earlier history, tenants' tokens get
503. This needs no flag, and a reading that a second loss overtakes opens nothing.

- The plan was to use `AwaitsReconciliation`. That is the replica's word, and would have to know the cluster version, which a log that was
  founded at version 4 does not record.
- The plan had a retention node do the reading, but each follows only its own shards. Ingest nodes can already ask all of them, and do so
  once every log serves. `recover` does it at once.
- A shard without a copy would lock every tenant out. `recover --accept-loss` skips such shards and names them, with no further flag: the
  operator has just accepted that drops may be lost. It also goes on if reconciling waits for a blob node. Retention nodes still look at
  every shard's purges, which covers one that returns later.

This part adds more code than it deletes, about 100 lines. The comparison of times must stay for as long as tenants with counted ids do.
