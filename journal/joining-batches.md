# Joining batches, and overload

**Problem.** Each block costs three blob writes, a log record and a visit from every query. A tenant's 20 producers send once a second
each, and a save takes a few milliseconds, so their batches seldom overlap. Joining only those that do gains almost nothing.

**Options.**

1. *Hold every batch for a while.* A sender that waits for each receipt falls from hundreds of batches a second to seven. Dropped by argument.
2. *Hold until as many have come as were seen at once before*, or *until a gap in arrivals*. On paper both feed back on
   themselves when waiting senders are spread over nodes or shards: holding makes their traffic look like timers. Not built.
3. *Try it and see.* For the first half second of every ten, all nodes hold nothing and count arrivals. Then they hold for up to 150 ms, and stop
   for the rest of the cycle if arrivals fall by half. Chosen (`pace.go`).

On a simulated clock, with 5 ms saves, over 30 s (`load_test.go`):

| Senders | Batches, never joining | Batches | Blocks | Longest wait |
| --- | --: | --: | --: | --: |
| 20 on timers | | 615 | 190 | 155 ms |
| One that waits for receipts | | 6,000 | 6,000 | 5 ms |
| Two that wait, on two nodes | 12,000 | 11,820 | 11,819 | 155 ms |

Senders that wait and lose less than half their rate went unnoticed. The test is now tighter when the probe saw many batches, and
a dataset that passes is probed only once a minute, since half a second without joining made more calls than the rest of its cycle.

## Joining where a batch lands, or forwarding it

A load balancer spreads a tenant's 20 batches a second over all ingest nodes, so with more than a few of them nothing joins. Joining in
place is e09ec86. Forwarding (0ab338b) passes a small batch, still compressed, to one node for each shard.

Standard load at 300,000 events/s for 35 s with six ingest nodes, at d7c2011 with and without forwarding. The two clusters of a pair ran at the same
time on the same eight cores of a heavily loaded machine, so compare within a pair. No answer was wrong.

| | In place | Forwarded | In place | Forwarded |
| --- | --: | --: | --: | --: |
| Blocks a second, from 460 batches | 421 | 128 | 441 | 130 |
| Ingest, µs per event | 3.88 | 3.58 | 3.73 | 3.55 |
| Blob | 1.99 | 1.18 | 1.83 | 1.18 |
| Log | 1.66 | 0.87 | 1.45 | 0.81 |
| Query | 2.28 | 1.88 | 1.83 | 1.61 |
| All roles, events per CPU-second | 89,000 | 115,000 | 98,000 | 121,000 |
| Median acknowledgement, ms | 85 | 210 | 71 | 218 |

In a third pair the machine stalled, and both refused over a quarter of their batches (110,000 and 116,000 events per CPU-second).

Forwarding is kept. I expected ingest to pay for the extra hop, but it gained too: a block costs it three calls and a few hundred columns.
The price is the hold, which more batches now meet, and that one node's failure touches other nodes' senders. Between machines a forwarded
event also costs its 53 bytes once more, which loopback understates; hence the bound of 128 KiB.

A gatherer that was paused can save a batch at any later time, even after its key is forgotten. So after an unknown outcome the first node tries again by
itself only for a UUIDv7 key, which cannot count twice, and batches without a key are never forwarded. The fault checker then found a
first try answered as a duplicate, of the gatherer's copy. That is now a 503 (98f1f05).


## Overload

Memory is refused at once and never waited for, since a request that waits holds what it has. A real cluster on four
shared cores (load about 45 on 32), with 512 MiB a process, was flooded by one tenant for 5 s while another sent small batches. Every count afterwards matched the receipts.
It showed two mistakes:

- Fair turns at parsing were not enough. 300 senders put their blocks ahead in the blob service's queue, and the quiet tenant's median
  went from 3 ms to 111, 122 and 168. With at most eight blocks of a partition on their way (47ae2c9) it was 46 and 23. That is better, and still far from
  "at most double". The flood itself saved 1,604 and 2,481 batches, against 2,483 to 3,222 before.
- One 64 MiB body of tiny events may pass the budget on an idle node, and then 199 of the other tenant's 211 batches were refused. Others are now charged for at
  most three quarters of the budget on its account, and none of 189 was.

Peak resident memory was 230 to 301 MiB in the flood, and about 480 under compression bombs and under 60 MB bodies. With 8 million
tiny events in a body it was 537 and 495: that can pass the budget.
