# The log's protocol

**Problem.** 16,384 ordered logs on a few nodes, each safe while a majority of its replicas survives, cheap when idle, and able to say
"what is committed now?" on every query without trusting a clock. [docs/log.md](../docs/internals/log.md) describes the result. These choices were
made by argument and tested by simulation; the rivals were not built.

**From LogDevice** we took a sequencer with an epoch, a successor that closes the old epochs with a record of its own before it releases
anything (its bridge, our seal), typed gaps, verdicts decided at replay, and one write-ahead log per node. We left scattered copysets
and out-of-order acknowledgements. They buy bandwidth that 300-byte records do not need, and they make recovery fill holes slot by slot.
We also left the outside epoch store: the replicas elect, by Raft's rules (one vote an epoch, only for a log as late as one's own, one change
of voters at a time). And LogDevice's sequencer may acknowledge before earlier epochs are recovered, which a verdict cannot.

**From Delta** we took state as a pure function of numbered commits, checkpoints that only shorten replay, and stopping at a record that the
build cannot read. We left writers racing for the next number, which a sequencer makes needless, and clean-up by age.

**Liveness is per pair of nodes.** Each frame carries a count of bytes sent and echoes the other side's. That one pair of numbers is the
heartbeat, the proof that the link works both ways, and the flow-control window. A replica sets a timer only while it is waiting for
something. Timers count ticks that the node itself has handled, so a starved node's patience stretches with its starvation.

**Confirming reads** is per log, a few bytes each, batched into the pair's frame. One round per pair of nodes ("none of my epochs has changed")
would be smaller, but is only right over a link that never loses or reorders, and we wanted no such assumption anywhere.

**Following** is a read that waits, sent again after each page. The server keeps no cursor and needs no credits, and a failover is an ordinary retry.

**No previous epoch in an append.** A follower accepts entries that continue what is known to match, which starts at its own commit point.
That removes the table of epochs by position, and any back-tracking. *It was not free.* The simulator found a sequencer that had lost old
entries to damage, whose followers held those very entries, uncommitted, and could never prove it. The log stalled. Now a replica with a hole does
not lead (e53ec5c).

**Placement has no table.** The design put it in the control log. But then repair would wait for the control log, which may need repair itself.
Each sequencer ranks the members by rendezvous hashing and moves its own log. The control log holds only the members.
The cost is that balance is by count of logs and not by load.

**The removed voter is not sent its removal.** Otherwise it could hold the latest log, refuse its vote to everyone, and have no right to bid.

## How we know

The simulator (`internal/log/sim`) runs the real core and write-ahead log. It has found no lost or changed record in the real code. It found seven
ways to stall, all mended in the code and none in the test:

| Stall | First seed to show it |
| --- | --- |
| The hole above. | 947 |
| A node did not notice that its oldest file was gone, and called itself healthy. | 14,473 |
| An overtaken append made a sequencer ignore a follower's news. | 41,595 |
| A log refused after a removal and a wipe ([old disks](log-old-disks.md)). | 7,393 |
| An acknowledgement in the middle of an image made the sequencer skip entries, so the image restarted for ever. | 26,614 |
| A pass took an fsync for every few chunks. | 40,192 |
| A removed replica with a higher epoch than the sequencer's never retired. | 63,747 |

Most are beyond the few thousand seeds of CI, so run 100,000 after changing `core`. The first such run had six failures, from the last three rows. At 98d5d0d seeds
1 to 100,000 pass, in 11 minutes on six shared cores: 23 million appends, 1.3 million elections, 495,000 lost or damaged disks and 299,000 changes of voters.

Sixteen bugs are planted by build overlay, so that production code has no switch for them, and each is caught within 1,000 seeds (three of them as stalls). The first mix of faults did
not catch "commit an earlier epoch's entry by counting copies" in 10,000 seeds, and caught "count a superseded incarnation" only as a stall. Each
needed a fault aimed at it. The first slipped through again after an unrelated change, until the simulator could end a reign at its first commit.
So a clean run says much about the races that we thought of, and less about others. The real client and the sockets are not simulated.

`test/linearizable` checks histories of real processes with porcupine, under SIGKILL, SIGSTOP, wipes and rollbacks.
