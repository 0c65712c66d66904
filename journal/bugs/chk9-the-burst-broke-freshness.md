# CHK9: The brief's burst broke freshness, with no fault

- Status: partly fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestANewShardOnASlowLogIsPinnedOnceAndReadMeanwhile` and `TestFewOfManySlowSubscriptionsHaveTheirRecordsReadAgain` in internal/replay, `TestRequestsShareQuestionsToASlowLogAndStayFresh` in internal/query/leaf, `TestTheFirstRoundsOfNewShardsAreNotOverdue` and `TestRetentionDeletesQueueOnSlowLogsButNotPastTheirMinute` in internal/retention. `TestOpenOverloads/CHK9` in test/known, which needs `SHARDLOG_STARVED_CORES` and has not been run, is expected to fail
- Cost: on a log that takes over 50 ms to answer, a query may wait for one more answer. On slow logs a retention delete may come 20 s later, still within its minute

**How it showed.** A tenant at 50 times its load doubled its partitions up to 8,192, and answers took 6.7 to 10.5 s. `bench/fleet burst` held because it had no retention. With `--expiring` it shows the report's timed-out `PUT`, failed queries and surplus of records.

**Cause.** Once the processors were full, a call to a log took over a second, and each of these then added to the load.

| Repeated work | Seen | Now |
| --- | --- | --- |
| A pin was given up after 1 s, applied all the same, and sent again | 15,000 of 33,000 records in 12 s were pins | One at a time for each shard, with 10 s |
| A new shard's first round was overdue until it had a pin, and so passed the queue of quiet ones | In its test, 256 of 256 | It counts from the shard's last change |
| Overlapping queries each asked every log, and each polled a new log's election | 56,000 calls waiting, 71,000 retries in 12 s | A slow log has two questions at once from a node |
| A new shard's reader asked, pinned and asked again before its first answer | 2,400 starts waiting | A short log with no checkpoint is read after one question |
| Each waiter read the records itself after 25 ms, and woke 40 times a second | 4,400 waiters, 680 reads | 16 reads at once, and no timer meanwhile |
| Retention deletes took up to 256 places | 15,000 in 50 s | They queue for eight, until 20 s overdue |

The second queue at first passed a shard to and from the first without a pause, which hung `TestRolesUnderFaults`.

**Runs.** `bench/fleet burst --expiring` for 50 s, on six cores with the generator. The first pair had a much busier machine, 55 s before, and all but the second row's fix after.

| Batches a second | Freshness before | After |
| --: | --- | --- |
| 1,200 | 21.9 s, with 25 of 120 queries failed | **5.7 s,** with none failed |
| 900 | 2.2, 1.8 s | 1.2, 1.4 s |
| 1,700 | 2.6, 3.5 s | 2.3, 2.1 s |

**What is left.** Where the load does not fit, answers still pass 5 s, batches get 429 and the growth is late, as in the first row.
