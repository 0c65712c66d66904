# ONC4: a delete shut out events that only expired

- Status: fixed, by taking back a part of the fix for WRI9
- Kind: lost data
- Found by: a model's outside test of this round's fixes
- Test: `TestAnUnrelatedDeleteShutsOutNothingThatOnlyExpired` in internal/gateway/elastic

**How it showed.** A block expired soon after a delete that matched none of its rows. Its documents were sent anew and got 409. A keyed backfill was called a duplicate, and none of it was saved. No release had this.

**Cause.** The fix for [WRI9](wri9-an-expiry-ended-a-deletes-protection.md) made a tombstone of all the marks of a block that expired whole while any delete waited for it. The log does not know which rows a delete matches.

**Fix.** Such a block leaves no tombstone, as in fe104f07. `TestAnExpiryEndsNoDeletesProtection` demanded that tombstone, and went with it.

**Cost.** That part of WRI9 is open again. It is the milder bug, since the events that return are past a retention that was in force.

**What would close both.** The whole tombstone keeps the block's stamp. The lookup and the stripping then apply the deletes above that stamp, which `Retired` keeps for as long as the tombstone is whole. That changes the state's format, and in a dataset with frequent deletes a retention worker would decode nearly every block that expires. It was not tried, since no time was left to test it under load.
