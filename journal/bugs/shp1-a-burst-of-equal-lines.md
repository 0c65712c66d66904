# SHP1: a burst of equal lines through rsyslog was mostly lost, with 201 for each

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestADaemonsRequestIsSavedEachTimeUnlessItIsIdentified` in internal/gateway/elastic; `TestASyslogDaemonsEqualRequestsAreNew` and `TestRealSyslogDaemonsLoseNoEqualLineBehindABalancer` in test/contract
- Cost: without ids, a lost reply can double a request. Each request from rsyslog is read for its times until two differ
- Upgrade: Give lines ids, as docs/shippers.md shows.
- Format: the headers `Shardlog-Digest` and `Shardlog-Answered` between proxy and node, which older builds ignore

## How it showed

232 of 1,000 equal lines were saved, with no fault, and `equal_requests: keep` did not help.

## Cause

A time in microseconds was taken to prove a retry. rsyslog stamps all lines of one read alike, and cuts them into equal requests.

## Fix

Times prove a retry if one is fine and they are not all the same. A single fine time does so only if no two events are equal, and never for rsyslog or syslog-ng. That holds for OTLP's observed times and Loki too.

Those two would overlook the 409. But they reuse a connection only after reading its last reply, so a request whose equal has succeeded there is new. It is saved under a key that changes with each success, so its own retry on that connection counts once. The cluster's proxy holds the sender's connection, so it keeps the list and tells the node. Other senders are left out, since a program may rely on resending the same bytes.

**Several workers.** syslog-ng has four by default, each with its connection, so each lost its first equal request with no fault. A worker retries before it sends anything else, so a request that follows a success is no retry, unless it has failed over from another address.
To rule that out, the holder of the connections also wants to have seen its like from that sender: the same length and first 4 KiB, since a proxy must decide before it has the rest. Such a request goes under its turn's key at once, or it could take the plain key from an equal one that is under way. It takes [the plain key afterwards](zap6-a-marked-requests-retry-counted-twice.md).

| A burst of equal lines, one run each | Before | After |
| --- | --- | --- |
| syslog-ng 3.38, connections open | 4,067 of 5,008 | 5,008 |
| The same at a rate limit | 1,906 of 2,008 | 2,008 |
| syslog-ng, just started | 4,241 of 5,000 | 4,995 |
| rsyslog with up to four workers, just started | 47,696 of 50,000 | 49,872 |

A second run, on busy cores, saved 5,008, 1,992, 4,997 and 49,616. The 16 lines lost at the rate limit were not traced. A request is not marked if it follows a failure in other bytes, or if its like has just failed on another connection.

**What remains.** A request is saved, and the same bytes come first on a new connection. In one history the reply was lost, and the end of the old connection too. In the other it was read, and the burst goes on, or another worker joins in. The cluster sees the same, as it does behind any balancer that shares connections. That request gets 409, or is saved under `keep`.
So does a single line from rsyslog whose equal is not among its connection's last 64: it retries a batch line by line, and comes back to one that failed after the others' successes.

## The rule that replaced all of the above

A daemon's request that is not identified gets a random key, so it is saved each time. The tracking of connections is gone. See [the design](../equal-requests.md#syslog-daemons).
