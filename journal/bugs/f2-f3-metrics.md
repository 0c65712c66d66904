# F2, F3: Counters of bad outcomes did not exist until they first counted, and `up`'s `/metrics` alternated between nodes

- Status: fixed
- Kind: false comfort
- Test: `TestMetricsAreWholeFromTheStart` in test/contract
- Cost: none

**How it showed.** Prometheus's `increase()` missed the first burst of failures, and a scrape of `up` gave some node's figures each time.

**Cause.** Series with labels were made at their first use, and `up` passed `/metrics` on like any other call.

**Fix.** The series that the runbook alerts on start at zero, and `up` gathers every node's metrics, labelled by node.
