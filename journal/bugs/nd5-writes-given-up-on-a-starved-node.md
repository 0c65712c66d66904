# ND5: `up` gave up the writes of an ingest node that was only starved

- Status: fixed
- Kind: test
- Test: `TestWritesWaitLongerThanReadsForASilentNode`, `TestAWriteWaitsForAStarvedNodeAndNotForAPausedOne`, `TestAScrapeWaitsForAStarvedNodeUnlessItsCallerCannot` and `TestPatienceLastsOnlyWhileANodeIsStarved` in internal/proxy, `TestAStarvedProcessIsToldFromAPausedOne` in internal/pressure, `TestABatchThatCouldOnlyFailWaitsForAStalledGatherer` in internal/ingest
- Cost: a write that waits on a paused ingest node gets its 503 after 8 s, not 3. Through `up`, a call or a scrape waits up to 30 s for a node that is starved of processors. A batch whose key is no UUIDv7 waits 8 s, not 4, for a paused node that it was forwarded to, and ingest nodes keep a second connection to each other for such batches

## How it showed

`TestAPI` failed twice under `-race`, with about 17 runnable threads for each core: "no ingest node answered: the node has stopped answering". The node had stalled for 4 to 7.6 s, with 4% of a core.

## Cause

The proxy gave a node's calls up after 3 s of silence if another node was ready. A read then goes to that node, but a write can't, and its client gets 503. Ingest nodes run at a low priority, so they are the first to starve.

## Fix

Writes wait for 8 s, which still lets a client's next try come within 10 s of a pause.

From outside a longer stall looks like a pause, but `up` started the nodes and can ask the kernel. When its patience with a node ends, it looks at that process's threads (`pressure.Starved` (`internal/pressure/starved.go`)).
While they are runnable and get no core, it goes on waiting, for up to 30 s. A node that is stopped, blocked or spinning is given up as before. `host` does not do this.

The same goes for `/metrics`, which left a node out after 3 s, and so once failed `TestMetricsAreWholeFromTheStart`. A scraper that sends `X-Prometheus-Scrape-Timeout-Seconds` still gets its page after 3 s, since it would otherwise lose all nodes for one.
Neither test was changed. An earlier version of that one, which scraped again, was found looser when it was model-reviewed, and taken back.

## Runs

To starve a node, its threads were moved to one core beside 40 spinning processes, under `SCHED_IDLE`, once the test's cluster was ready.

| Test | ingest-1 | Before | After |
| --- | --- | --- | --- |
| `TestMetricsAreWholeFromTheStart` | Starved for 6 s | Failed | Passed |
| | Stopped for 5 s | Failed | Failed, as it should: the node is not up |
| `TestAPI` | Starved for 12 s, from 0.3 or 0.8 s in | Both failed, with "the node has stopped answering" | Both failed, for the reasons below |
| | Starved for 12 s, from the start | 4 of 5 failed, at `status` | 2 of 5 failed, at `status` |

## The rest of it

Two more waits were shorter than the proxy's, and caused those failures.

- `status` gave a node 2 s. It now gives it 8 ([TC1](tc1-status-called-a-slow-node-not-ready.md)).
- An ingest node gave up a silent gatherer after 4 s. A batch whose key tells its age is then saved by the first node, but any other gets 503. That includes the shippers' batches, and so upset the count of duplicates in the test of bulk requests.
  Such batches now go through a pool of their own, which waits 8 s. What may be saved, and by whom, is unchanged.

The test harness also gave a node only 5 s to serve `/metrics`, and now gives it 10. No assertion was changed.

With ingest-2 stopped for 6 s, from 1, 3 and 6 s into `TestAPI` under `-race`, two of three runs failed before, and none after.
A node that does not run for over 8 s is still reported, and the writes that wait on it get 503. That is the bound on waiting for a paused node, and `TestAPI` would rightly fail on it.
