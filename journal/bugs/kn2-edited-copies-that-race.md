# KN2: two edited copies that were sent at once were both saved

- Status: fixed
- Kind: wrong answer
- Found by: a model's reading of the manual
- Test: `TestOfFilesThatRaceOnlyUnrelatedOnesAreAllSaved` in test/contract
- Cost: one more listing for each run, and another reading of the file if another sender has described one meanwhile

**How it showed.** The manual admitted it.

**Cause.** Each sender listed the samples before it wrote its own, and passed over a sample whose source had not started.

**Fix.** A sender describes its file and then lists again, so at least one of two sees the other. If the other's source has started, it refuses its own file. If not, it takes that source's first offset with an empty batch, so that the other's first batch fails and it compares anew. A new name is reserved by its sample, or two logs with one banner would mix their outlines.

Refusing for any description, started or not, is simpler. But a file whose first batch the cluster refused could then never be sent once it was mended.
