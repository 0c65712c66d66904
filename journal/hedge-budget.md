# A budget for hedged reads of blobs

**Problem.** When [64 hosts collapsed](runs/where-the-time-goes.md), query nodes' hedged reads rose from 790 a second to 91,000, and their bytes between zones from 0.16 GB/s to 3.6. The code had three loops that sped up under load:

1. A read was hedged after a delay that could grow to 220 ms and no further. Once all reads took longer than that, each was sent to all three copies. A reply that is on its way can't be called back.
2. Each hedge that won had its loser left alone, up to a third of the nodes at once. Their reads crowded the others, and reads of a reader's own host went over the network.
3. A compactor's bulk read was given up after a fixed time, and its objects were then read one by one.

## Options

| | |
| --- | --- |
| Let the delay grow without bound | It learns only from reads that have ended, so it comes too late. And a hung node would then hold reads for as long as the last overload taught. Not built. |
| No hedges while the host is busy, as between query nodes | What is full may be the network or the other hosts. Not built. |
| **A budget** | Chosen. Twenty reads earn a hedge, and so does a tenth of a second, so a reader all of whose reads hang still gets on. A hedge that wins by far is refunded. After a narrow win, or while half of the budget is spent, only a node that has answered nothing is left alone. |

## Measured on a simulated clock

The tests are in `internal/blob/blobclient/budget_test.go`.

| | Before | With the budget |
| --- | --- | --- |
| A network that is 80% busy stalls for 2 s. A read 18 s later | 29 s, and rising | Under 40 ms |
| Calls for its 4,000 reads | 12,003 | Under 4,600 |
| Bulk reads given up, of 2,000, when all take a second | All | Under a sixth |
| Nodes avoided, of nine that are equally slow | 4 | None |
| Blocks with no copy on their reader's host, of 800, when all puts take 50 to 500 ms | 167 | None |
| 3,600 reads at once, a ninth of them at a hung node | All within a second | The same |

The first row is the collapse in small: the stall ends, and the hedges alone keep the network full.

The row on puts is a second change: a put is slow only past four times the client's median. Before it, late puts steered blocks away from their readers' hosts, which then read them over the network.

## On real machines

[Eighteen hosts](runs/levelling-off.md) at 1.44 times the target's rate for each core answered nothing after 100 s without the budget. With it they answered 86% after two minutes, and 64% after three. The second change showed no gain there.
