# ND5: `up` gave up the writes of an ingest node that was only starved

- Status: partly fixed
- Kind: test
- Test: `TestWritesWaitLongerThanReadsForASilentNode`, `TestAWriteWaitsForAStarvedNodeAndNotForAPausedOne`, `TestAScrapeWaitsForAStarvedNodeUnlessItsCallerCannot` and `TestPatienceLastsOnlyWhileANodeIsStarved` in internal/proxy, `TestAStarvedProcessIsToldFromAPausedOne` in internal/pressure
- Cost: a write that waits on a paused ingest node gets its 503 after 8 s, not 3. Through `up`, a call or a scrape waits up to 30 s for a node that is starved of processors
- Known issue: `TestAPI` can fail if the machine is so overloaded that a node gets no core for several seconds: `shardlog status` then rightly reports it after 2 s, and a batch that was forwarded to it gets 503. Run fewer packages at once

## How it showed

`TestAPI` failed twice under `-race`, with about 17 runnable threads for each core: "no ingest node answered: the node has stopped answering". The node had stalled for 4 to 7.6 s, with 4% of a core.

## Cause

The proxy gave a node's calls up after 3 s of silence if another node was ready. A read then goes to that node, but a write can't, and its client gets 503. Ingest nodes run at a low priority, so they are the first to starve.

## Fix

Writes wait for 8 s, which still lets a client's next try come within 10 s of a pause.

From outside a longer stall looks like a pause, but `up` started the nodes and can ask the kernel. When its patience with a node ends, it looks at that process's threads ([`pressure.Starved`](../internal/pressure/starved.go)).
While they are runnable and get no core, it goes on waiting, for up to 30 s. A node that is stopped, blocked or spinning is given up as before. `host` does not do this.

The same goes for `/metrics`, which left a node out after 3 s, and so once failed `TestMetricsAreWholeFromTheStart`. A scraper that sends `X-Prometheus-Scrape-Timeout-Seconds` still gets its page after 3 s, since it would otherwise lose all nodes for one.
Neither test was changed. An earlier version of that one, which scraped again, was found looser by its reviewer and taken back.

## Runs

To starve a node, its threads were moved to one core beside 40 spinning processes, under `SCHED_IDLE`, once the test's cluster was ready.

| Test | ingest-1 | Before | After |
| --- | --- | --- | --- |
| `TestMetricsAreWholeFromTheStart` | Starved for 6 s | Failed | Passed |
| | Stopped for 5 s | Failed | Failed, as it should: the node is not up |
| `TestAPI` | Starved for 12 s, from 0.3 or 0.8 s in | Both failed, with "the node has stopped answering" | Both failed, for the reasons below |
| | Starved for 12 s, from the start | 4 of 5 failed, at `status` | 2 of 5 failed, at `status` |

## What is left

`TestAPI` takes its cluster to be healthy, and one with a node that does not run for seconds is not. `shardlog status` then exits with 1, a batch that another ingest node had forwarded to it gets the documented 503,
and in one run the test of bulk requests counted duplicates that it did not expect. Only the `status` and the 503 were traced, and both are right answers. A test that allowed them would be looser, so it stays as it is, and there is no test that is expected to fail.
