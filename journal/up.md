# One command, many processes

All figures are from a machine that was shared with other builds and tests.

## Ports

A killed node must get its address back, perhaps minutes later, with dozens of test clusters on the machine. Binding port 0 gives an ephemeral port, which any
outgoing connection may take meanwhile. Passing sockets down from `up` would hold the port, but a node's `command` must work without `up`, and a dead node would
accept connections. Lock files need a folder that every user can write. So ports come from below 32768 in blocks of 32, and `up` claims a block by binding a UDP
socket to its first port. The claim ends with the process. If a stopped cluster's ports are gone when it comes back, its nodes get new ones: disks know names, not addresses.

## The proxy

Reads and writes go to different roles over one kept-alive connection, so it has to parse HTTP. With `httputil.ReverseProxy`, a 64 KiB batch took 132 to 141 µs
through the proxy and 61 to 77 µs without it, on one core (`BenchmarkBatch`, three runs each): about 1.1 ns a byte, or 0.06 µs for an event of 54 compressed bytes.
That did not justify a client of our own.

**It does not resend writes**, even with a key. If the first node saved the batch and the second said 429, the client would be told that nothing had changed. A write
moves on only when the dial fails. Reads are resent freely.

A paused node accepts connections, so only probes find it. Calls at 50 a second through `up`, with one of two nodes hit at the start (one run each, 200 calls):

| | Failed | Over 0.5 s | Slowest |
| --- | --- | --- | --- |
| Query node killed (each of two) | 0 | 0 | 0.04 s |
| Ingest node killed | 0 | 0 | 0.03 s |
| Query node paused (each of two) | 0 | 1 and 7 | 3.1 s |
| Ingest node paused | 1 (503) | 1 | 3.1 s |

A node gets no new calls after 0.5 s of silence, but those it holds are given up only after 3 s. Giving up at 0.5 s would shorten the pause, and would also double
the load on a cluster whose nodes are slow because they are overloaded. That was not measured.

## Refusing early

Go's server closes the connection on a large unread body, and a client that is still writing then sees a reset instead of its 413 or 429. So the reply goes out
first, and the rest of the body is discarded for up to 5 s. Slow bodies are judged by pace, counting only time spent waiting for the client.

## Start-up

| Cluster | Cores | Serves after | Idle query node |
| --- | --- | --- | --- |
| 11 nodes, 64 shards | 2 | 0.8 s | 0.7% of a core, 28 MB |
| 211 nodes, 16,384 shards | 2 | 9.1 s | 0.35%, 29 MB |

Of those 29 MB, 6 are the node's own and the rest is the shared binary. The small cluster's query nodes cost more because the proxy probes two nodes a round,
however many there are.

**A failure.** 1,511 nodes with 16,384 shards on 4 cores had not served after nine minutes. At 0.35% each, the query nodes alone want more than five cores while idle, and
the log nodes, which got 24 CPU-seconds each in that time, kept losing sight of each other. That all nodes start at once may add to it; starting them in waves was not tried.
[Later](large-fleets.md), with idle nodes made cheaper, 1,517 served after 17 s on 8 cores.
