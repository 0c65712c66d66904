# NT1: A retry after a long outage counted again

- Status: fixed
- Kind: wrong answer
- Test: `TestAnOutageAgesNoKeyOfABatchOrADelete`, `TestAnOutageAgesNoKeyOfADrop`, `TestATryHeldUpOutsideTheClusterCountsOnceForTheWindow` in internal/ingest, `TestRetriesCountOnceAfterAStopThatOutlastsTheKeyWindow` in test/contract
- Cost: an idle shard that holds keys gets a heartbeat twice a minute

**How it showed.** A cluster was killed for longer than its key window, and senders then retried as the API says. Batches under opaque keys and OTLP requests counted twice, and deleted events returned.

**Cause.** Keys aged by the stamps, also while no retry could get through.

**Fix.** [Keys age by service](../service-and-witnessed-time.md).

The case that was first listed here, a try held up for longer than the window while the cluster serves, is [a limit of the design](../../docs/time.md#what-no-node-can-tell).
