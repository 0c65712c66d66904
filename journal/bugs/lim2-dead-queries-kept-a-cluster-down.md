# LIM2: Dead queries kept a cluster down after a shortage

- Status: partly fixed: its script held in 3 of 3 runs on quiet cores, but ingest is still slow to catch up
- Kind: hang
- Found by: a model's outside test
- Test: `TestRequestsThatWaitedInACrowdCostNoWorkIfSendersGiveUp` in internal/httpserver, `TestCallsStayWithANodeThatAnswersSomeThoughItsProbeIsLate` in internal/proxy and `TestAnOverloadDoesNotMultiplyTries` in client
- Cost: during such a storm, a query that has waited 0.4 s to be read gets 429, whatever its priority. Past its budget, the Go client waits for `Retry-After` before it tries another address. Speed at ease was not measured

## How it showed

Nine hosts had half of their cores for a minute. A load balancer dropped and resent all of a node's queries whenever its probe took a second. 25 s after the cores were back, the median alert still took 18 to 30 s.

## Cause

The probe waits in the kernel's accept queue, and each resent query comes on a new connection. Those queues held 1,000 to 4,000 connections, nearly all dead, and a query node served them in order. Only ingest nodes closed dead ones unread. A live query was dropped before its turn came, so up to 30 s of queries went round and round.

## Fix

What has waited long in a crowd costs next to nothing (`httpserver/crowd.go`). Every port closes a connection unread if its sender has left. While that happens, a query node answers the other late requests with 429 before it reads them. That is what ends the storm, since a request with a reply is not sent again. If the senders are patient, nothing is refused.

The product's own callers had the same mistake. The proxy now keeps its calls at a node that has answered any since the late probe began. The Go client's budget of a tenth covered only writes that got 429, and now covers every refusal.

The benchmark's `starve` could not give the cores back once the generator had used up its open files. It now starts the process that does so beforehand.

## Runs on an overloaded machine

These are the first runs of the script that showed it, on five cores of a machine that others kept at a load of 160 to 420. Its bar, from 10 to 25 s after the cores return, is 80% of batches and a median alert of 0.5 s. **None of these runs met it.** With the script's own load the cores were full even at ease, so most runs had 0.7 times that.

| Load | Build | Batches not refused | Median alert |
| --- | --- | --- | --- |
| The script's | Before, partly beside another run | 34% | Refused |
| The script's | With LIM1's fix alone | 18% | Refused |
| The script's | Dead connections closed | 36% | 27.5 s |
| The script's | And late queries refused, but no other reads | 20% | 9 s |
| The script's, with no shortage | The same | 43% | 5.9 s |
| 0.7 | Before | 30% | 29.5 s |
| 0.7 | All late reads refused, whether or not senders leave | 66% | 0.16 s |
| 0.7 | As fixed | 33%, 46% | 11.4 s, 0.19 s |
| 0.7 | As fixed, and ingest with the priority of queries | 58% | 9.3 s |

In the run with 66%, probes were prompt again 9 s after the cores returned. Before the fix they were still late when the load ended. What is left is that ingest comes last on full cores, and so is slow to catch up. The generator's own core was also full during the storms that were sampled, which makes its probes late whatever the nodes do.

## Runs on quiet cores

The unchanged script ran on a virtual machine of 32 cores that ran nothing else, beside its control and LIM1's two, each on its own six cores. The builds took turns, with the benchmark's balancer as it was. **The release, fe104f07, failed in 3 of 3 runs, and the fix, as of 6084a581, held in 3 of 3.** No run had a wrong answer or a node that ended.

| Round | Build | Verdict | Starved: events saved, queries answered | Afterwards: batches not refused, median alert | The control, afterwards |
| --- | --- | --- | --- | --- | --- |
| 1 | Release | Fails | 9%, 10% | 20%, 27.5 s | Fails: 37%, 17.2 s |
| 1 | Fix | Holds | 19%, 77% | 85%, 0.04 s | Holds: 100%, 0.01 s |
| 2 | Release | Fails | 21%, 44% | 95%, 13.6 s | Holds: 100%, 0.01 s |
| 2 | Fix | Holds | 19%, 52% | 99%, 0.03 s | Holds: 100%, 0.08 s |
| 3 | Release | Fails | 21%, 26% | 75%, 21.8 s | Holds: 100%, 0.07 s |
| 3 | Fix | Holds | 24%, 77% | 89%, 0.03 s | Holds: 100%, 0.01 s |

The release's first run says little. The host kept the machine waiting for 89 processor-seconds in it, and its control failed too, with 78% of events saved and 87% of queries answered in the middle minute.

The storm now ends, but ingest gained nothing. About a fifth of events are saved during the shortage, as before. With the fix, 1 to 15% of batches were still refused from 10 to 25 s after it, and in the third round 13% in the last 5 s. So the script's bar is met, and the target's "back within the limits in 10 s" is not. The next step is to give ingest a share of a full host on purpose.
