# Faults on real machines

**The question.** Does 78,000 events/s a core hold over a real network, in three zones, through the loss of a zone, a hung disk, an upgrade from c1638c7, a partition and a loss of power?
One machine can't say: its packets cost next to nothing, its hosts share a disk, and nothing there drops writes that were not synced. Twelve hosts are the fewest whose disks hold five minutes of that rate on 72 cores.

**The answer is no.** At that rate no run held the limits on waits, even between faults. Nothing was wrong, lost or doubled through any of the faults, apart from one run that I spoilt [myself](#what-i-got-wrong).

## The runs

10 January 2027. Twelve virtual machines of 6 cores in three zones, with `plan`'s defaults, and three generators of 6 cores. Each is one run, with thin windows: alerts' were at most 55% full. Waits are the p99 of a generator's successive 10 s.

| | Build | Events/s | What happened | Result |
| --- | --- | --: | --- | --- |
| F | 76604a7c | 5.6M | Nothing | Hosts 49 to 78% busy. Alerts 160 ms at best, and seconds while a host had 40% stolen. |
| | | | One disk held to 10 operations and 1 MiB a second, for 35 s | Acknowledgements 1 to 2.8 s, from 0.5. No batch was refused for it. |
| | | | A zone cut off from all, for 30 s | The other hosts were 95% full. 45 s after the heal, a tenth of the requests still failed, and at worst half had. |
| Q | cf382165, before its rebase | 2.8M | Nothing | Hosts a third busy. Alerts 124 to 830 ms, since one host had 57% stolen and another 37%. |
| | | | A zone cut off from the others, but not from clients, for 25 s | Requests failed in one period of 10 s, 14% of them. |
| | | | A zone lost power, for 10 s | None failed. Alerts took up to 1.8 s, for 20 s. |
| | | | All hosts lost power, for 3 s | All events were saved again within 20 s. 45 s later alerts still took 7 s, and 2.6% of requests failed. |
| U | c1638c7, to e238dc6a | 5.6M | An upgrade, host by host | 3 hosts in 260 s. No batch failed, and 0.08% of the queries did, nearly all of them the largest tenants' panels. |
| | | 0.6M | The other zones were killed and started on the new build in turn, and then `finalize` | No request failed. |
| W | 02e62e57, before its rebase | 2.8M | Nothing | Alerts 28 to 91 ms in 17 periods of 19, and otherwise up to 230, on the machines of Q, with as much stolen. |

The oracle checked the positions of 274,000, 115,000, 338,000 and 96,000 answers, and every tenant's total. During Q the fault checker also drove a small cluster on three of the same machines. It compared 31,769 answers and found nothing, apart from webhooks that it could not have received.

## What they showed

- **Stolen time sets the tail.** Hosts that lost under 40% of the time that they wanted answered about 1% of their queries in over 100 ms. Those that lost over 60% answered a third so, and none of them called itself slow. [They now do](../relieving-a-full-host.md), which is the likely difference between Q and W. Other changes to query nodes lie between the two builds too.
- **There is no room to lose a zone.** Two thirds of the machines would have to be 95% busy with the steady work alone, and the takeover's builds come on top. In F, 167,000 batches were also refused as a surge, since their backlog looked like one.
- **An upgrade takes one to two minutes a host at that load.** A handover took 7, 23, 40 and 40 s, where 40 is its limit, and the returning node then warmed for 40 to 79 s. For 64 hosts that is about two hours.
- **One tenant with very wide datasets took all others down.** By mistake the fault checker ran on the cluster of 8,192 shards, and gave its datasets thousands of partitions. A zone was cut off 15 s later. Long after that had healed, 157,000 goroutines waited for shards, and over 95% of all tenants' queries failed. Wide requests now take turns at the log (e238dc6a).
- **The bytes are near their limit:** 180 sent for an event. Blob nodes rewrote 21 more, only because these disks look nearly full.

## What I got wrong

- I gave the fault checker the standard load's seed, on the same cluster. The two then had six tenants' names in common, and the checker changed those tenants' events and retention. The oracle reported 185 wrong answers. The 60 that it printed were all of those tenants, and it could not get 11 tenants' totals. Q is the same faults without that.
- `--notify-allow 127.0.0.1` told the checker that the cluster could call its webhooks, which listened on another machine's loopback. So its verdict was FAIL, for `timely` alone, and deliveries were not checked.
- I allowed 25 s for a host's upgrade, so the disks would have been full before the last.
