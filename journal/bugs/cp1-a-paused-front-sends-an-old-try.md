# CP1: A try that `host` held through a pause looked new to a node on another address

- Status: fixed
- Kind: lost data
- Test: `TestARequestKeepsItsDateThroughAPauseOfTheProxy` in internal/proxy
- Cost: One more header from `host` to ingest nodes. Their connections are replaced every 10 minutes, or after one write if the handshake took over 250 ms. That write counts as older by the handshake, and may get 503

## How it showed

In the check from outside. `host` was stopped a few milliseconds after deletes and drops without keys had been sent to it. Their repeats were answered elsewhere, and new batches were acknowledged.
When `host` woke it passed the first tries on, and they took those batches. With the pause made to fall in the dial, 5 of 8 datasets lost one.

## Cause

`Shardlog-Waited` is worked out before the request is written, so it misses a pause in between. For a node on loopback the proxy also sent the arrival by their common clock. For any other it sent nothing that a pause leaves true.
Working the wait out later would only narrow the gap: a process can be stopped between any reading of a clock and the write that follows.

## Fix

The connection is something that both ends can date, each by its own clock. The proxy says how long after it first heard from the node on this connection the request arrived, in `Shardlog-Arrived-Since-Open`.
The node adds that to the time at which it accepted the connection, which was no later. So the result is never later than the true arrival, whenever the header is sent and whatever the two wall clocks say.

It is too early by the rest of the handshake, and the clocks drift apart. So a connection with a slow handshake, or over 10 minutes old, is closed after its next write.
