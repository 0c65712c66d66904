# RD2: A log node on an old or empty disk needs an operator while another is dead

- Status: no fix is possible
- Kind: hang
- Test: `TestAnEmptyDiskResumesAloneWhileAnotherIsDead` in internal/log/sim, expected to fail
- Cost: none
- Known issue: If one of a log's three nodes is dead, and a second starts on an empty or damaged disk, or on a copy from before that death, the log stops until the first is back or you run `shardlog recover --vouch`, which loses nothing. A restart on its own disk needs no command.

**How it showed.** The check from outside found row 133 of [the promises](../../docs/promise-list.md) broken, which says "on any disk".

**Cause.** It is what the fix of [NJ2](nj2-ended-pledge-and-an-empty-disk.md) costs. That page has two histories which look the same to both running nodes: resuming is right in one, and loses acknowledged records in the other.

**Why it stays.** No rule can keep both row 133 and row 1, and lost data is worse than waiting. So the fix is kept, and the row stays as it was written.

**The argument covers each kind of disk.** Those histories are for an empty one. A copy from before the death is the same in both, since they part only later. A damaged disk may have lost just the record by which it stopped naming the holder, and is then the same in both too. Damage that is known to be another log's holds up only that one.
