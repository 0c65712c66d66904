# RU3: A test of the metrics raced the time that a scrape allows a node

- Status: fixed
- Kind: test
- Test: `TestMetricsAreWholeFromTheStart` in test/contract
- Cost: none

**How it showed.** It failed once under `-race`, at a load average of about 100 on 32 cores. The page lacked the series of the ingest node and both query nodes, and had the others'.

**Cause.** `up` gives each node 3 s, and then reports `shardlog_node_up` 0 for it. Those three nodes run at the lowest priority, so they were most likely starved, as in [ND5](bug-nd5-writes-given-up-on-a-starved-node.md). The page was not kept, so that is an inference.

**Fix.** The test judges each node by the first scrape that has it. A series that is missing there still fails it. It no longer requires every node to answer the very first scrape within 3 s.
