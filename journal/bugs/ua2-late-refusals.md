# UA2: A refusal for want of memory can come after 15 s

- Status: partly fixed
- Kind: hang
- Test: `TestAQueryThatHasBegunIsNotRefusedWhenItSplits` in internal/query, `TestOnlyAFewOfACrowdQueueForMemory` and `TestACrowdThatLacksMemoryIsRefusedBeforeItBegins` in internal/admit/sched. `TestAQueryThatCannotGetItsMemoryIsRefusedBeforeItsTimeout` in internal/query is expected to fail
- Cost: While a crowd lacks memory, a new query that finds four running gets 429 at once, though it might have been served

**How it showed.** On nodes of 512 MiB, 120 clients each grouped 2 million rows by a million new values, with a timeout of 20 s.

**Cause.** A query that ran out of memory was admitted anew for its second try and for each pass, and so was refused after it had waited and worked. And nothing bounded the queue for memory.

**Fix.** Further work has a priority that is never refused, and only eight of a crowd queue. These are single runs of 40 s on busy cores:

| `concurrent_queries` | Build | Answered | 429s after over 2 s |
| --- | --- | --: | --: |
| 8 | Before | 31 | 70 of 3,258 |
| 8 | Admitted once | 53 | 0 of 3,884 |
| 64 | Admitted once | 26 | 303 of 1,084 |
| 64 | And the bound | 53 | 2 of 4,088 |

All of those eight could still go on into passes, and wait for each other. Now two do, the others wait 1 s at most, and while a crowd lacks memory only four of it run.
With 100 clients, 600,000 groups and nodes of 512 MiB, in three runs of 25 s each on busy cores:

| Queries | Answered before | After | Failures after over 2 s, before | After |
| --- | --- | --- | --- | --- |
| That fit alone | 131, 135, 157 | 324, 219, 313 | 0, 0, 81 | 0, 0, 0 |
| That need passes | 13, 23, 20 | 28, 20, 19 | 62, 6, 13 | 0, 0, 0 |

The short wait alone made it worse (287 late), since more of the crowd then began, and worked before it was refused.

**What is left.** A build's time is [now forecast](../waiting-for-views.md), but only from its pace so far. Nothing foresees what a costly expression will take, or that a view will be dropped. Of 260 panels with costly patterns, an independent check saw 127 time out and 17 get 429 after 5 s.
With the forecast, and exact distinct counts of 200,000 users on nodes of 2 GiB, it saw 238 views fail. Of 2,019 tries, 127 timed out and 112 got 429 after 5 s.
Among fewer than 32 queries, one can still wait 15 s for memory.

The test that is expected to fail has that last case. No further fix was tried: a node does not know when the holder will end, and a shorter wait would refuse queries that are now answered.
