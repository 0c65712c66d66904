# SHP1: a burst of equal lines through rsyslog was mostly lost, with 201 for each

- Status: partly fixed: an equal request on another connection can't be told, unless [the cluster broke the last one](lst1-a-refusal-ends-the-connection.md)
- Kind: lost data
- Found by: a model's outside test
- Test: `TestASyslogDaemonsEqualRequestsOnOneConnectionAreNew` and `TestEqualRequestsAreNeverDroppedInSilence` in test/contract; `TestASyslogDaemonsEqualRequestOnAnotherConnectionIsSaved` in internal/api/elastic is expected to fail
- Cost: such a request is uploaded twice, and the proxy adds up to 1 KiB of header. A true retry with equal events of one time is told that it was not saved again
- Upgrade: A balancer between rsyslog or syslog-ng and the cluster that reuses its connections must send `Via`, `Forwarded` or `X-Forwarded-For`.
- Format: the headers `Shardlog-Digest` and `Shardlog-Answered` between proxy and node, which older builds ignore

## How it showed

232 of 1,000 equal lines were saved, with no fault, and `equal_requests: keep` did not help.

## Cause

A time in microseconds was taken to prove a retry. rsyslog stamps all lines of one read alike, and cuts them into equal requests.

## Fix

Times prove a retry if one is fine and they are not all the same. A single fine time does so only if no two events are equal, and never for rsyslog or syslog-ng. That holds for OTLP's observed times and Loki too.

Those two would overlook the 409. But they reuse a connection only after reading its last reply, so a request whose equal has succeeded there is new. It is saved under a key that changes with each success, so its own retry on that connection counts once. The cluster's proxy holds the sender's connection, so it keeps the list and tells the node. Other senders are left out, since a program may rely on resending the same bytes.

**What remains.** A request is saved, the connection breaks, and the same bytes come on another. In one history the reply was lost, and in the other it was read and the burst goes on. The cluster sees the same, as it does behind any balancer that shares connections. That request gets 409, or is saved under `keep`. So does one whose equal lies more than 64 different requests back, which bounds the header.
