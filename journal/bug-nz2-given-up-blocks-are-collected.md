# NZ2: Blocks that only given-up records name are collected, although the node that has those records may return

- Status: open
- Kind: lost data
- Test: `TestBlocksThatOnlyGivenUpRecordsNameAreKept` in internal/retention (expected to fail)
- Cost: none
- Known issue: about a quarter of an hour after `recover --accept-loss`, the blocks of the events that were given up are deleted, so a log node that returns later can't bring them back: copy the blob nodes' folders, or the bucket, first if you hope to salvage them.

**How it shows.** A log node that returns after an accepted loss keeps the records that were given up, but the blocks that they name are gone. Only data whose loss the operator has accepted by name is affected, and no answer is wrong.

**Cause.** To the log that went on, those blocks are orphans like any others.

**Why it is not fixed.** The blocks are easy to tell, by their eras, so the search could spare them. But they also hold copies of rows that the survivor has, since the lost records merged those, and no compactor knows of them.
A delete that is acknowledged after the recovery would then never be erased from the disks, nor would a dropped tenant or expired events. That breaks a promise about later work for the sake of data that was given up, and that no command can yet bring back.
A fix needs a place where such blocks wait under the erasure rules, and a command that takes events from them.
