# KN5: at the quota of sources idle files were forgotten, and then counted twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's reading of the manual
- Test: `TestOnlyOldOutlinesMakeRoomWithinTheQuotaOfSources` in internal/ingest
- Cost: a tenant with about 33,000 files needs a higher `sources` quota
- Upgrade: files are no longer forgotten at the `sources` quota, so a tenant that keeps sending new ones must have it raised. Old outlines make room only after `finalize`
- Format: section 170 in `ExpireSources`, from version 3

**How it showed.** The manual admitted it.

**Cause.** `ExpireSources` took every source of a file that had been idle for 30 days.

**Fix.** It takes only pages of [outlines](inp2-a-joined-or-cut-file-counts-twice.md) that are a week old. A file's offsets, path and sample stay, so it is known as well as any file was before outlines. If that frees no room, a new file is refused.
