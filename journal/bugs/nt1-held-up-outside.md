# NT1: A retry after a long outage counted again

- Status: partly fixed: for a retry after a whole window of service, no fix is possible
- Kind: wrong answer
- Found by: a model's test
- Test: `TestAnOutageAgesNoKeyOfABatchOrADelete`, `TestAnOutageAgesNoKeyOfADrop`, `TestATryHeldUpOutsideTheClusterCountsOnceForTheWindow` in internal/ingest, `TestRetriesCountOnceAfterAStopThatOutlastsTheKeyWindow` in test/contract. Expected to fail: `TestARetryAfterTheKeyWindowCountsOnce` in internal/ingest
- Cost: an idle shard that holds keys gets a heartbeat twice a minute

**How it showed.** A cluster was killed for longer than its key window, and senders then retried as the API says. Batches under opaque keys and OTLP requests counted twice, and deleted events returned.

**Cause.** Keys aged by the stamps, also while no retry could get through.

**Fix.** [Keys age by service](../service-and-witnessed-time.md).

The case that was first listed here, a try held up for longer than the window while the cluster serves, is [a limit of the design](../../docs/time.md#what-no-node-can-tell).

## What cannot be done

- **A key that tells no age.** In one history a batch is held up for two hours, after its repeat was saved. In the other its sender uses the key again two hours later for a new batch with the same bytes, as the API allows. The cluster sees the same. The Go client and the commands make UUIDv7 keys or use sources, so only a key of the caller's own is affected.
- **A shipper's request that nothing identifies.** The same two histories, within the window too.
- **One with an id or a fine time** is surely a retry if it was seen before. But nothing in it says when it was first sent: old events may be a backlog, which must be saved. To tell the two apart for ever takes memory of every request. The stored events can't serve as that, since they may have been deleted, and must then leave no trace.
- **A UUIDv7 in a shipper's `Idempotency-Key`** can't be judged by its age either. Most shippers can only send a fixed header, so an old one may be on a new request, and refusing that would lose it.
