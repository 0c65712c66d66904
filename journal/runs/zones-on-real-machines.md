# Three zones on real machines

**The question.** On one machine `steady` now holds every limit at 100,000 events/s a core. Does the target's 78,000 a core hold over a real network, in three zones, through the loss of a zone and a rolling upgrade?
One machine can't say: its packets cost next to nothing, and its hosts share their cores, so a lost zone takes no processors with it. [The one earlier try](../real-machines.md) at this rate collapsed, with a third of each machine in the network.

**The smallest cluster that answers it** has about 70 cores, so that the largest tenants span hosts and each zone has several: twelve hosts of six cores, and two generators of eight.

**The answer is no, but it is near.** At 78,000 events/s a core the hosts are 55% busy and no longer collapse. Two limits are missed narrowly, and only with more memory than the default of that build gave.
That leaves no room to lose a zone. At 51,000 a core a zone's loss took 13 s, where the limit is 10.

## The runs

8 January 2027. AMD EPYC virtual machines of 6 cores and 24 GB, four to a zone, on a tunnelled network with a round trip of 2 ms, without TLS. `shardlog plan --zones` with its defaults: 8,192 shards, nine log nodes, and on each host a node of the other roles.
`bench/standard --history 20M`, one run each. **Windows were thin,** since a disk held 24 GB: panels' were 6 to 15% full, and alerts' 99, 100, 48 and 82%. Waits are p99, for all tenants / the ten largest, and **bold** is over the limit.

| | Commit | Events/s | Memory | Alerts | Panels to 1 h | Ack | Answered | Events per CPU-s | Query, ingest, blob, compactor, log (µs) |
| --- | --- | --: | --- | --- | --- | --- | --: | --: | --- |
| 1, calm | a467f4b | 5.6M | default | **6.1 s** / **refused** | **refused** | **510 ms** | **99.3%** | 164k | 2.48, 1.54, 1.14, 0.42, 0.42 |
| 2, the same seed | a467f4b | 5.6M | `--memory 15GiB` | **146** / **124** ms | 176 / **310** ms | 350 ms | 100% | 198k | 1.60, 1.54, 0.96, 0.41, 0.45 |
| 3, a zone lost | a467f4b | 5.6M | default | **refused** | **refused** | **620 ms** | **91.0%** | 181k | 2.14, 1.56, 0.92, 0.44, 0.37 |
| 4, a zone lost, then an upgrade | 4423fa8 | 3.7M | `--memory 15GiB` | 76 / **305** ms | 160 / **580** ms | 300 ms | 99.99 / **99.87%** | 169k | 2.35, 1.49, 0.87, 0.49, 0.59 |

Runs 1 and 2 measured 90 s after 290, run 3 125 s after 80, and run 4 400 s after 90. Nothing was wrong, lost or doubled: every position and total was checked, and 629 to 1,272 answers a run were recomputed.

In run 2 our processes used 28 of the 72 cores, and the machines about 40. The rest is the tunnel and stolen time. 149 bytes an event crossed between zones.

## What they showed

**A cliff in memory.** Run 1 was much like run 2 for 230 s. Then one query node reached 6.9 GB of its 8.3, as the largest tenants passed 100M rows. Its host went to 97% busy for good, in collection, page faults and reading blobs again, while the others stayed near 60%.
The host whose memory was read used only 10 of its 24 GB. With a larger budget the largest query node took 12.3 GB, and nothing tipped. That is one pair of runs, but it fits the profile. The default has since been raised ([flow](../flow.md)), which was not tried on real machines.

**What is left in run 2** comes in bursts of 10 s. Machines lost up to 34% of their time to the hypervisor over 40 s, and the generators lagged too (p99 42 ms). I did not separate that from our own causes.

**A zone needs its own headroom.** It was cut off from everyone, then lost power, and started again 55 s later. In run 3 the eight other hosts went from 55% busy to between 73 and 97%. Writes were back in about 10 s, but queries never:
5,584 polled alerts got 429 while panels held their tenants' places, and 439 rules went `unknown`. The returning nodes took 34 to 58 s to warm, and the run ended first. In run 4, from about 42% busy, alerts and panels were back in 13 s, 39 writes had to be sent again, 36 queries got 429, and no rule went `unknown`. The zone's return cost nothing.

**The upgrade** was to a build of the same tree with the next cluster version. Seven of the twelve hosts were done when the run ended, so nothing was finalized. Most took about 23 s.
One query node's handover ran out its 40 s, it took 65 s to warm again, and the largest tenants missed their limits around then and later. No request failed.

**Stored bytes** fell from 28.6 an event to 21.6 between the two commits, with sorted blocks.

## What I got wrong

- I started each host right after its own `init`. Once, one `init` found the others already running and rightly refused, which cost five minutes. Format all hosts first.
- The marks for the faults were 13 s and 3 s early, and were moved to the faults' logged times before judging.

## The second visit

**The question.** Does run 2 hold with the default memory and quiet generators, and then through a lost zone and a whole upgrade? Since the first visit, each cause that it showed was reproduced on one machine and changed:
the cliff in memory, alerts refused behind waiting panels, the paced handover, and the cost of a warm panel. One machine still can't say whether that is enough, for the reasons at the top.
The cluster is the same twelve hosts, with a third generator, since two lagged. The larger runs wait for this one to hold.

Run 7 raised two more: would 5ef34b75 have come back on the same machines, and does taking back the changes to alerts' builds mend it?

**The answer is still no.** No run held every limit, so one tenant at 4.7M events/s, and 40M in all, were not tried. The hypervisor took much of the machines' time, and a different share in each run.
All had the default memory and `--real-rules 2`. Panels' windows were 13 to 15% full, and alerts' 100% in run 5 and 83 to 87% in the others. Nothing was wrong, lost or doubled, with 861 to 1,330 answers a run recomputed.

| | Commit | Events/s | Busy, of which stolen; the worst host's | Alerts | Panels to 1 h | Answered | Rules `unknown` | Back in | Events per CPU-s |
| --- | --- | --: | --- | --- | --- | --- | --: | --- | --: |
| 5, calm | 46ffa00 | 5.6M | 72, 13; 48% | **208** / **650** ms | **530 ms** / **8.5 s** | 100% | 0 | | 175k |
| 7, a zone lost | b5fd605 | 3.7M | 70, 30; 67% | **refused** | **refused** | **65 / 36%** | **1,338** | **Not in 380 s** | 98k |
| 8, the same seed | 5ef34b7 | 3.7M | 58, 17; 43% | **2.2** / **5.9** s | **4.4 s** / **refused** | 99.9 / **98.9%** | 0 | **Not in 180 s** | 145k |
| 9, the same seed | f2c2583 | 3.7M | 50, 9; 23% | **136** / **260** ms | 214 / **640** ms | 100% | 0 | **26 s** | 156k |

Run 5 measured 90 s after 290, run 7 440 s after 150, and the last two 240 s after 150. In runs 7 to 9 the shares of time are those of the eight surviving hosts, in the minute before the loss. During it, 18, 13 and 5% were stolen.

**The cliff in memory did not recur** in run 5, where the largest query node took 11.7 GB. In its warm-up 69,000 batches got 429 as a surge, most likely since the tenants had been idle before it.

**Run 7 collapsed, and stayed so** after the zone had returned ([ZL1](../bugs/zl1-no-way-back-from-a-lost-zone.md)). Events were still saved. `status` did not succeed while the load ran, so the upgrade under load never began.
On two nodes, views' steps had only an eighth of the time in slots. Over all nodes, 16% of the CPU went to queries working out what their views lacked, and one node had 17,000 goroutines.
I blamed [four changes](../settling.md) that had been tried only on one machine: alerts waited instead of scanning, a step kept its place for 8 s, a pass kept its place, and builds that were put off were paced. f2c2583 takes them back.

**That is not proved.** The three runs are in the same order by result as by stolen time, and each is one run. It does fit the runs on one machine, where a takeover and a cold start had also become slower with those changes.

**What I got wrong.** Run 6 never began: its start time had passed when its generators started. I did not look, and held the idle cluster for 20 minutes. With no load, all twelve hosts were upgraded and finalized in 54 s.

## The third visit

**The question.** [ZL1](../bugs/zl1-no-way-back-from-a-lost-zone.md) has since been reproduced on one machine, and changed. Does run 7 now come back from its lost zone, and can all twelve hosts then be upgraded and finalized under load with no failed request?
No run has yet got through a whole upgrade, and on one machine a lost zone takes no processors with it. The hosts and the rate are those of runs 7 to 9, so that they compare, with two generators, which were enough for run 4.

**It came back, but in 28 s, and the upgrade was again not finished.** Run 10 is one run of e091b48 at 3.7M events/s, 465 s after 120, with `--real-rules 2`. Alerts' windows were 89% full, and panels' 16%.
Hosts were 37 to 64% busy, and only 8% of their time was stolen (25% on the worst), so it does not show what hosts as crowded as run 7's would do. Nothing was wrong, lost or doubled: all 387,312 positions were checked, and the rows of 305 answers.

| | |
| --- | --- |
| A zone cut off, and without power | Alerts back in **21 s,** and everything in **28 s.** Four queries of the whole run got 429, and 30 batches 503. None of 17,422 rules' changes was late, and no rule went `unknown` |
| Its return, after 57 s | Back at once. `status` succeeded 60 s later |
| The upgrade | Eight hosts were done in 320 s, and the load ended during the ninth. A host took 15 to 89 s, and I had allowed for 28. In ten-second spans alerts' p99 was 51 to **144** ms, and panels' 80 to **610** |
| The whole run, all tenants / the ten largest | Alerts **166 ms** / **1.4 s,** panels 238 / **610** ms, acknowledgements 340 ms, and 156k events per CPU-second. **Memory grew by 55%** while windows filled. 305 tries of batches got 429 as a surge, which was not traced |

No rate has held every limit, so the larger runs were again not made.
