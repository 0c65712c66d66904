# UA2: A refusal for want of memory can come after 15 s

- Status: partly fixed
- Kind: hang
- Test: `TestAQueryThatHasBegunIsNotRefusedWhenItSplits` in internal/query, `TestOnlyAFewOfACrowdQueueForMemory` in internal/admit/sched
- Cost: Of a crowd, a query that finds eight queueing for memory gets 429 at once, though it might have been served

**How it showed.** On nodes of 512 MiB, 120 clients each grouped 2 million rows by a million new values, with a timeout of 20 s.

**Cause.** A query that ran out of memory was admitted anew for its second try and for each pass, and so was refused after it had waited and worked. And nothing bounded the queue for memory.

**Fix.** Further work has a priority that is never refused, and only eight of a crowd queue. These are single runs of 40 s on busy cores:

| `concurrent_queries` | Build | Answered | 429s after over 2 s |
| --- | --- | --: | --: |
| 8 | Before | 31 | 70 of 3,258 |
| 8 | Admitted once | 53 | 0 of 3,884 |
| 64 | Admitted once | 26 | 303 of 1,084 |
| 64 | And the bound | 53 | 2 of 4,088 |

**What is left.** Nothing tells how long those ahead will hold their memory. So one of the eight can still get 429 after 15 s, or 422 because its passes no longer fit its timeout, as two did in the last run.
