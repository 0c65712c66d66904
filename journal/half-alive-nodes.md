# Half-alive nodes

**Problem.** A model's outside test of c1638c7 lost no data under any fault, but three ordinary ones stopped service: [a hung disk](bugs/hlf1-blocked-output-stopped-a-node.md), [a join](bugs/hlf2-a-port-could-not-use-joined-hosts.md) and [a blocked log port](bugs/hlf3-a-log-node-that-could-not-be-called.md).
In each, a node passed a check that did not take the path of its work. The ping needed no lock, the probe needed no proof, and the heartbeat did not need the port.

**The rule.** A check goes the way that the work goes, and passes only on an answer. It never waits for a failure, since a stuck call reports none.

## Output

| Option | Verdict |
| --- | --- |
| Move each line out of its lock | The log's core logs under the node's only lock, and the next line that someone adds brings the bug back. A request would still wait for its own line. |
| Have `host` read the nodes' output through pipes | It covers only `host`, and a full pipe blocks too. |
| Queue lines, and drop them when 1 MiB waits | Chosen. The price is that a crash may lose the lines that are still queued. The runtime writes a panic directly, so that stays. |

With that alone, the finder's script held: 0 of 286 calls failed, and 12 of 12 rules fired. Ingest and query nodes never wait for a write, so they stay ready on a frozen disk, and so does their host's port. That is the truth, since calls through it succeed. Only the storage nodes say that they are degraded.

A probe that writes to an idle disk was left out. A log node always has records to write, and an idle blob node's first put shows the hang.

## A log node that cannot be called

Peers had shared one of their two connections, to save lone TCP acknowledgements. [That](write-path-floor.md) was 4.1 against 1.3% of a log node, and did not show in any total.

| Option | Verdict |
| --- | --- |
| Keep sharing, and ping on the idle connection | It needs a new frame, so it could not work beside c1638c7, and a second timer. |
| Dial each peer every second | Handshakes grow with the square of the nodes. |
| Send only on the dialled connection | Chosen. It deletes code, and the existing echo then covers both ports. |

c1638c7 shares a connection only if its peer's random number is at most its own. A new node greets with the highest number, so an old one stops sharing with it. No frame changes, and nothing waits for `finalize`.

That leaves a port that keeps old connections and takes no new ones. Nothing suffers until a client has to connect. It then asks for a relay, whose dial fails too, and two failed dials are reason enough for the relay to drop its own link. The first version gave that dial 1.5 s. It has 3 s, so that a starved node is not dropped sooner than its client would give up.

The blocked node is lost as a follower too. Keeping it would take a way for it to learn that it can't be called, and it is no worse than a dead node.

## Giving up duties

The first run of the new checker showed the next case. With one host unable to call the logs, queries through the healthy hosts succeeded, but some took over 2 s for the whole fault. Its query node said that it was degraded, yet kept its shards: only a node in a zone gave them up.

Giving up whenever degraded is wrong when the service itself is down, since every node would then drop its shards and have to take them back. So a node is **impaired** only while a peer of its role is ready, as for slow hosts. It asks its peers only while it is in trouble.

## The checker

The older checker runs bare nodes behind relays, so it has no host's port and no HTTP between hosts, and its output goes to a disk that never fails. `check hosts` runs whole hosts, each with a network namespace and a loop device. A small process beside each host thaws its disk when the checker's pipe closes, so that a killed run leaves nothing frozen.

A host that says that it is ready is held to the same limits as the healthy ones. So the same rule checks that `/readyz` tells the truth.

On the build before these fixes, it found all three bugs in one run: alerts 17 s late beside the hung disk, 575 of 1,134 calls failing beside the blocked log port, and a failed call during the join. One of its two log faults did no harm, since the bug depends on a random number.

It also found that a host which cannot reach a webhook kept its rules' changes for the whole fault, 20 s. Those now go through another host.

**A wrong start.** The first run had 1,000 events a second on four cores that other work shared, for 15 minutes. From the fourth minute on, queries timed out under any fault, also under one that no packet met. The limits hold only for hosts that have processors, so the load is now 300 a second.

**A check that was wrong.** The judge failed any end of a notice that no webhook had got. A host that was cut off for 80 s can't know whether its notice arrived, and must end it. That is now allowed just after a cut of over a minute. The first excuse was wider, and [a review](runs/review-of-the-first-redesigns.md#two-changes-that-followed-a-failure) narrowed it.

**Result.** One run of all 30 faults with the default timers, seed 2, passed with 43,076 answers compared. The last failed call began 4.8 s into its fault, the slowest alert took 4.2 s, and every node was whole 2.6 s after a healing.

## Two more runs of all faults

Both had five cores of a busy machine, where CI gives the checker 16, so both had less load than `--rate 1000`. A first try with `--rate 300` alone filled those cores, and was stopped after 12 faults.

- `check hosts --rate 300 --watch-rate 100 --ease 2 --no-hurry --seed 7041` passed all 30 faults, just before efde559b and with its changes. It compared 44,619 answers. The slowest call that had to succeed was a tenant's drop, at 4.1 s. The latest alert had 2.9 s of its 6 to spare, and every node was whole 2.7 s after a healing.
- `check hosts --rate 500 --watch-rate 100 --ease 2 --seed 7042`, on 131040f4, has no verdict, and would have failed `available`. During the 17th fault most writes began to time out on all three hosts, and still did ten minutes later, when I stopped it. The one disk under all three was saturated, and the six processes that moved the most bytes were of other clusters. A synced write of 4 kB outside the run took 0.5 s, and each write to a loop device 0.3 s. The blob nodes' threads waited in reads and writes. They still said that they were ready, while the ingest node that was asked said that it was degraded. A minute after the run had stopped, such a write took under 1 ms. So its own retries may have kept the disk full, and that was not ruled out.

The five faults of CI's lane then passed on 9cdba96c with the second run's load and seed 1. The latest alert had 4.8 s to spare.
A run of the 13 faults from the 17th on stalled too, during its tenth, soon after other clusters had started on the machine. The median write had taken 0.15 s until then. That run met its time limit without a verdict, and its stall was not traced. So with hurried timers, the 30 faults have not passed in one run.
