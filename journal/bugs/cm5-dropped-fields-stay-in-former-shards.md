# CM5: A dropped dataset's field names used up the quota for good

- Status: fixed
- Kind: wrong answer
- Test: `TestADropFreesTheFieldNamesOfShardsThatHadLeft` in internal/retention
- Cost: Each retention worker that follows a shard which a dataset has left reads that dataset's home every 20 s, until it is dropped or grows back
- Upgrade: Field names that earlier drops left behind are freed too

**How it showed.** A dataset was narrowed, emptied and dropped. The tenant then had no dataset, but 6,538 of its 8,000 `field_bytes` in use, and the same data in a new dataset got 422.

**Cause.** A shard keeps its list of fields when it leaves the read set, and a drop goes only to the read set. Such a shard heard of the drop only if a namesake grew back onto it.

**Fix.** The retention worker of such a shard asks the home whether there has been a drop. If so it gives the shard the present settings, as a growing namesake would, and the shard forgets the fields.
Doing it in the drop would have made that wait for shards which hold none of its events, and would not have mended earlier drops.
