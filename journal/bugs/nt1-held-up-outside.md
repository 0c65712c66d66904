# NT1: A retry after a long outage counted again

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): an event without a time counts again after the key window
- Kind: wrong answer
- Found by: a model's test
- Test: `TestARetryAfterTheKeyWindowCountsOnce`, `TestTimedEventsCountOnceAfterTheKeyWindowAndAHandover` in internal/ingest and internal/gateway/elastic
- Cost: an idle shard that holds keys gets a heartbeat twice a minute

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. A batch's mark stands for its receipt.

An event without a time of its own is a limit. In one history a request is saved, its reply is lost, and the same bytes come again after the key window. In the other the reply arrives, and an hour later the sender says the same thing anew, as a heartbeat does, which the manual allows. The requests, their arrivals and the cluster's state are the same in both. The first wants one copy and the second two.

Events without ids that are batched anew are a limit too. In one history a shipper saves line A, misses the reply, and sends A and B. In the other it gets the reply, and A is logged again with the same time, followed by B. The two requests are the same in both.

## Before marks

**How it showed.** A cluster was killed for longer than its key window, and senders then retried as the API says. Batches under opaque keys and OTLP requests counted twice, and deleted events returned.

**Cause.** Keys aged by the stamps, also while no retry could get through.

**Fix.** [Keys age by service](../service-and-witnessed-time.md).

The case that was first listed here, a try held up for longer than the window while the cluster serves, is [a limit of the design](../../docs/internals/time.md#what-no-node-can-tell).

## What cannot be done

- **A key that tells no age.** In one history a batch is held up for two hours, after its repeat was saved. In the other its sender uses the key again two hours later for a new batch with the same bytes, as the API allows. The cluster sees the same. The Go client and the commands make UUIDv7 keys or use sources, so only a key of the caller's own is affected.
- **A shipper's request that nothing identifies.** The same two histories, within the window too.
- **One with an id or a fine time** is surely a retry if it was seen before. But nothing in it says when it was first sent: old events may be a backlog, which must be saved. To tell the two apart for ever takes memory of every request. The stored events can't serve as that, since they may have been deleted, and must then leave no trace.
- **A UUIDv7 in a shipper's `Idempotency-Key`** can't be judged by its age either. Most shippers can only send a fixed header, so an old one may be on a new request, and refusing that would lose it.
