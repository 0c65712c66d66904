# KN55, KN65: A takeover's replay started again

- Status: partly fixed
- Kind: broken promise
- Found by: `TestTakeoverAgainstTrimming` at full size
- Test: `TestAReaderRenewsItsPinThroughASlowLoadAndASlowPage` in internal/replay, and with `SHARDLOG_FULL=1`, `TestTakeoverReplaysEveryRecordAgainstTrimming` in test/scenario
- Cost: a reader that hangs in a page or a load holds trimming up for 5 minutes more

The test added up all reasons for a restart, and called them gaps. There were two.

**A skip, which is no bug.** A reader that is 100,000 records behind a new checkpoint loads that. A full-size run replayed 355,776 records, with two skips and no eviction. So the test no longer had the brief's replay of 2 million records (KN55). A second test now keeps checkpoints from being stored, while the log is trimmed all the same, and asserts the count. At full size both fail on a gap.

**A true gap.** That test's first run replayed 2,002,941 records, and then found blocks collected and met a gap. A pin was renewed under the lock that a page's replay holds, and each mark in a page hashes the whole catalog. Nor was it renewed while a checkpoint loaded. So a reader that was hard at work looked stopped, and with `--hurry` it is evicted after 3 s.

**Fix.** A load or a page that outlasts two periods has its pin renewed where it is, without the lock. The reader learns of those renewals from the log.

**What is left.** In its one run with the fix, the test replayed 2,003,681 records with no restart, but **failed:** two queries timed out. It had six cores, at first beside compilers. That was not traced.
