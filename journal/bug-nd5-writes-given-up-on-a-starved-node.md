# ND5: `up` gave up the writes of an ingest node that was only starved

- Status: partly fixed
- Kind: test
- Test: `TestWritesWaitLongerThanReadsForASilentNode` in internal/proxy
- Cost: a write that waits on a paused ingest node gets its 503 after 8 s, not 3
- Known issue: `TestAPI` can fail with a 503 if the machine is so overloaded that an ingest node stalls for over 8 s, and `TestMetricsAreWholeFromTheStart` if a node stalls for 3 s; run fewer packages at once

## How it showed

`TestAPI` failed twice under `-race`, with about 17 runnable threads for each core: "no ingest node answered: the node has stopped answering". The node had stalled for 4 to 7.6 s, with 4% of a core.

## Cause

The proxy gave a node's calls up after 3 s of silence if another node was ready. A read then goes to that node, but a write can't, and its client gets 503. Ingest nodes run at a low priority, so they are the first to starve.

## Fix

Writes wait for 8 s, which still lets a client's next try come within 10 s of a pause. A longer stall can't be told from a pause, and the 503 is then right, though `TestAPI` does not expect it. So there is no test that is expected to fail.

`TestMetricsAreWholeFromTheStart` failed once under `-race`, with other clusters and builds beside it at a load average of about 100. The page lacked the ingest node and both query nodes, which `up` leaves out after 3 s. That they were starved is an inference, since the page was not kept.
A version that waited for them was found looser by its reviewer, and was taken back.
