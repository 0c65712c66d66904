# The checker

**Problem.** Each part had its own fault tests, written by its author. Nothing checked the whole from outside, against the contract alone.

**Two oracles.** The benchmark's oracle computes an answer again at the positions that it reports. That covers every aggregate, but it trusts
the positions, gives up once a write's outcome is unknown, and says only "row 3 differs". So half the datasets give each event a bit of its own:
`sum(mask)` and `count(*)` by batch then name the events that were lost, doubled or brought back. Those are also judged by the order of requests in time,
which covers batches without keys and dropped datasets. A planted bug usually trips both, but only the second tells which promise broke.

**Proxies, not a firewall.** Partitions had to work without root. Each node's cluster file gives it its own loopback address for the proxies, which tells
them who is calling. A cut holds bytes back and delivers them on healing, as TCP does. With 300 processes and a proxy on nearly every link, the checker held
10,393 descriptors and the log nodes never found each other on four shared cores. Only the first 12 nodes of a role have proxies now.

**What went wrong with the checker itself.**
- Two of the first 21 planted bugs were not caught. One was no bug: the retention worker has the same guard as the line that was removed. The other
  showed that tokens were tried too rarely to meet a partition. They are now made twice as often and tried on three nodes.
- A slow disk with `--hold 1s` was over before `strace` had delayed a sync. The run failed as invalid, as it should. The injector now waits for the first.
- Waiting for no old events to be left can never end while writers send late ones, unless expiry comes every second. It failed without `--hurry`.
  Under load it now waits only for batches already sent, and for everything once the writers stop, within the same minute.
- Under the race detector on two cores, the short form offered more than the cluster could serve: in one sample 5 of 204 queries were answered. I guessed
  that the compactor's low priority was starving it (1,283 blocks of debt). Without that priority it was no better, 3 of 238. At a quarter of the requests
  it passed, but that only hid the weakness: an overloaded query node answered almost nothing. b2b97ba makes it refuse some queries instead, and e8a6b7c
  gave the test its workload back.

**A wrong guess.** I expected the faults to find lost or doubled events. They found none; see [the results](../docs/promises.md).
