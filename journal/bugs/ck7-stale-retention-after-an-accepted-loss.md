# CK7: After an accepted loss, a retention that had been lengthened expired events that survived

- Status: fixed
- Kind: lost data
- Test: `TestARetentionThatMayBeStaleIsHeldUntilSomeoneEndsTheHold` and `TestAHomeThatHasLostNothingVouchesForTheRetention` in internal/retention, `TestStoredHistoryOfAHeldRetention` in internal/shard
- Cost: after an accepted loss nothing expires in the datasets whose home went back, until their retention is put again or confirmed; reconciling writes a record for each of them; sections 44 and 45 of the shard format, which earlier builds refuse
- Upgrade: A script that runs `recover --accept-loss` must go on to put retentions again, or to run `recover --confirm-retention`. Otherwise those datasets grow without bound.

**How it showed.** In the check from outside. Retention was lengthened from 1 hour to 100 in the time that was then given up. Seconds after the recovery, before the change could be repeated, the old retention had expired events from long before that time.

**Cause.** The shard went back to its old settings, and retention workers acted on them at once.

**Fix.** The round of reconciliation sets `RetentionHeld` in every dataset that has a retention and whose home shard lost records. It is one of the settings, so it reaches all of the dataset's shards, and outlasts changes of width, restarts and backups.
The shard itself voids expiries while it is set, and also between the loss and the end of the round, when a worker's earlier request may still arrive. A held retention does not end the sparing of given-up blocks either.
If only other shards lost records, the round gives them the home's settings before they resume, and nothing is held.

A PUT that names the retention ends the hold, as do a drop and `recover --confirm-retention`. No timeout does. `recover` lists the datasets, and retention nodes warn in `status`.

**What else was looked at.** Drops of datasets and tenants, and erasure, finish only what a surviving record has ordered. A tenant that the control log has forgotten is not purged. A stale `erase_within` changes only when deleted events leave the disks.
A restore also enforces the retention that its backup has, as documented. The backup keeps those events, since a place refuses the restored cluster's runs, and docs/backup.md now says how to restore them.
