# RA2: Field names with the same hash counted as one against the quotas

- Status: fixed
- Kind: security
- Test: `TestChosenFieldNamesDoNotCountAsOne` in internal/shard
- Cost: a SHA-256 for each name when a block's fields are admitted, and 16 bytes for each in the shard's answer in place of about 9

**How it showed.** By reading, for [S9](s9-other-content-passes-as-a-repeat.md). A name with the hash of one that the dataset had would not be new, and would count against neither the number of a dataset's names nor the tenant's bytes of them. No answer was wrong. The test has two texts that collide, but they are too long for names; no shorter pair was sought.

**Cause.** Names were counted by their XXH3-64, whose collisions can be written down.

**Fix.** They are counted by 128 bits of their SHA-256. That hash is not stored.
