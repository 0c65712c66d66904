# ONC4: a delete shut out events that only expired

- Status: fixed
- Kind: lost data
- Found by: a model's outside test of this round's fixes
- Test: `TestAnUnrelatedDeleteShutsOutNothingThatOnlyExpired` in internal/gateway/elastic

**How it showed.** A block expired soon after a delete that matched none of its rows. Its documents were sent anew and got 409. A keyed backfill was called a duplicate, and none of it was saved. No release had this.

**Cause.** The fix for [WRI9](wri9-an-expiry-ended-a-deletes-protection.md) made a tombstone of all the marks of a block that expired whole while any delete waited for it. The log does not know which rows a delete matches.

**Fix.** Such a block leaves no tombstone, as in fe104f07. `TestAnExpiryEndsNoDeletesProtection` demanded that tombstone, and went with it.

**Since.** That opened a part of WRI9 again, which is now closed: such a block leaves a tombstone that stands only for the rows which its deletes took.
