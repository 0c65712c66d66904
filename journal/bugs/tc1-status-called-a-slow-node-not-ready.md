# TC1: `status` failed for a healthy node that was slow for two seconds

- Status: fixed
- Kind: test
- Test: `TestStatusWaitsForASlowNodeAndNotForAPausedOne` in internal/api
- Cost: while a node is paused, `status` and `GET /v1/cluster` take 8 s, not 2. So does each look at the members by `host --join` and `node remove`. A node that is dead or can't be dialled is reported as soon as before

**How it showed.** Under `-race` on a busy machine, `TestThePagesCommandsWork` failed with "ingest-1 NOT READY, no answer: context deadline exceeded". Stopping a node for 2.5 s does the same.

**Cause.** Each node had 2 s to answer, and one try. The answer waits for nothing outside the node. But it gathers all of the node's metrics for its vitals, and an ingest node has the most series and the lowest priority:
under the race detector that is about 40 ms of processor time, where `/readyz` takes 1. On crowded cores it took ingest nodes up to 0.8 s and no other role over 0.4, and a dump of the slowest showed it at work in `Gather`, waiting for no lock.

**Fix.** A node has 8 s, which with the 3 s for the control log still fits in a client's try. At most 64 nodes are asked at once, but a call makes way for the next after 2 s, so 300 silent nodes take 10 s, as they did.
No answer is assumed, and none is from before the call: a node is ready only if it said so.

**Checked.** On a real cluster an ingest, a log and a blob node were each stopped for 1, 2.5 and 6 s. `status` succeeded as they woke, and again straight after. Stopped for 10 s, each was reported after 8.1 s.
