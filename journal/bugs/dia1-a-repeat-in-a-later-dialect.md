# DIA1: A repeat by positions was read in a later dialect

- Status: fixed
- Kind: lost data
- Test: `TestARepeatByPositionsIsNotReadInALaterDialect` in internal/dataset
- Cost: two bytes in each batch's record, and one record in each shard at `finalize`

**How it showed.** c1638c7 accepts a delete of `error IS NOT NULL`, which leaves the events whose `error` is an object. After an upgrade and a restore, its repeat by positions took those too.

**Cause.** The rollback takes the delete's dialect with its record, and the repeat was read in the current one.

**Fix.** Each shard notes where it first heard that version 4 is active, from `finalize` or from a batch (`shard/finalized.go`). If the home knows that the delete came later, the repeat is read in the current dialect. Otherwise it is 409 if the two dialects could differ for the dataset's fields, by the test that a new delete must pass before `finalize`.

**Why not always the first's dialect.** Take a backup at position 10 under version 3. In one history the delete is at 12 and `finalize` at 13, and in the other `finalize` is at 11 and the delete at 12. The restored cluster and the positions are the same in both. A dialect among the positions would tell them apart, but clients pass those on as shards' numbers. The backup's own version won't do either, since it is read after the shards, and an accepted loss has none.
