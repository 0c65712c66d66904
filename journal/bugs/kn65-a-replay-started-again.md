# KN55, KN65: A takeover's replay started again

- Status: fixed. The 503 during a long replay is a limit ([checked by a model](../runs/review-of-the-last-changes.md#limits)): the sender is told the truth. **Since then,** this counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: broken promise
- Found by: `TestTakeoverAgainstTrimming` at full size
- Test: `TestAReaderRenewsItsPinThroughASlowLoadAndASlowPage` in internal/replay, and with `SHARDLOG_FULL=1`, `TestTakeoverReplaysEveryRecordAgainstTrimming` in test/scenario. `TestAQueryDoesNotTimeOutBehindALongReplay` and `TestAQueryWaitsForAReplayThatWillEndInTime` in internal/query
- Cost: a reader that hangs in a page or a load holds trimming up for 5 minutes more

The test added up all reasons for a restart, and called them gaps. There were two.

**A skip, which is no bug.** A reader that is 100,000 records behind a new checkpoint loads that. A full-size run replayed 355,776 records, with two skips and no eviction. So the test no longer had the brief's replay of 2 million records (KN55). A second test now keeps checkpoints from being stored, while the log is trimmed all the same, and asserts the count. At full size both fail on a gap.

**A true gap.** That test's first run replayed 2,002,941 records, and then found blocks collected and met a gap. A pin was renewed under the lock that a page's replay holds, and each mark in a page hashes the whole catalog. Nor was it renewed while a checkpoint loaded. So a reader that was hard at work looked stopped, and with `--hurry` it is evicted after 3 s.

**Fix.** A load or a page that outlasts two periods has its pin renewed where it is, without the lock. The reader learns of those renewals from the log.

**The two timeouts** are those of the test's first two queries, which wait for the whole replay and have 30 s. In profiles on four cores, the paused node got about a sixth of one, and spent most of that on the records themselves:

| Cores | 1.95 million records | Processor time | The rest, with the marks | Test |
| --- | --: | --: | --: | --- |
| Its own | 19 s | 3.8 s | 5 s | Passed |
| Shared with other clusters | 33 s | 5.3 s | 8 s | Failed |

A run without a profile failed on its own cores too.

**What was tried.** The catalog was hashed only at a page's last mark, since no snapshot is taken within a page. That removed repeated work, but the test **still failed** on shared cores, in its one run. It was left out, since it would also miss a divergence that is gone again by the page's end.

**Fix of the timeouts.** Any progress of a replay kept its query waiting, up to the deadline. Now one shard's replay may take half of the query's time. The shard is then named as missing,
so the query gets 503, which clients retry, or a partial answer. The replay goes on meanwhile. A standby that starts cold gets half of what is left.

The first rule was cleverer, and **failed**: it waited for as long as the replay's pace would end it before the deadline. In one full-size run on shared cores it named the shard at least once, and one query still timed out. That was not traced.
The rule left no time for the scan, nor for a page whose marks hold the follower's lock for seconds.

Two full-size runs with the present rule were cut off by their time limits, on overloaded cores, before they had a result. A third passed, on 131040f4, in 273 s on five cores of a busy machine. Its node replayed 2,005,861 records with no restart while it was paused for three quarters of the time, and all five answers were exact. Its client retries a 503, so the run does not show whether it met one.

**Why the 503 is a limit.** The node does not have the shard's state yet, so any answer would be a guess. The reply names the shard, comes by half of the query's timeout, and changes nothing. The replay goes on, so a retry or a longer timeout gets the answer.

This makes no query faster. The node could instead load the log's own copy of the state, as it does when no checkpoint can be read.
That was not built: a reader skips to a checkpoint already, so such a replay needs a store that has taken none for millions of records, and the full-size test is there to show that the replay itself survives trimming.

## With a second query node

The tests above have one query node, and a client that retries. `TestNoQueryFailsDuringATakeover` has two, and fails at any query's 429 or 5xx. The node that serves the shard is killed and wiped, 2 million records are written, and its replacement replays them all while it is paused for three quarters of the time. The log is trimmed and blobs are collected meanwhile, and the other node answers throughout.

    SHARDLOG_FULL=1 go test ./test/scenario -run TestNoQueryFailsDuringATakeover

| Run, on ten cores of a busy machine | Records replayed | Restarts | Answers, all exact | Refused |
| --- | --: | --: | --: | --: |
| 175 s | 2,004,430 | 0 | 69 | 0 |
| 156 s | 2,004,298 | 0 | 73 | 0 |
| 167 s | 2,004,284 | 0 | 85 | 0 |

An earlier run failed because the replacement never began its replay. The test then asked only once after starting it, and that query can still go to the other node. It now goes on asking.

The other node had followed the shard since the loss. If both nodes start cold, the 503 remains.
