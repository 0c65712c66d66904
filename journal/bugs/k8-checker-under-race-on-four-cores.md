# K8: `TestPromises` fails under `-race` on four cores

- Status: partly fixed
- Kind: test
- Test: `taskset -c 0-3 go test -race -count=1 -run 'TestPromises$' ./test/check`, which CI runs on twelve. `TestOpenOverloads/K8` in test/known, which needs `SHARDLOG_STARVED_CORES`, is expected to fail
- Cost: none
- Known issue: Under `-race`, `TestPromises` needs more than six cores, or it can fail its check of freshness. Answers stay exact. Run it alone, on a larger machine.

**How it showed.** At bc6673b it failed `fresh` twice in two runs, with 5 to 12% of queries answered. On 247c09f it failed twice in three, with 41 to 50% answered. The two that failed shared a disk with each other.

**Cause.** The collapse of [K1](k1-erasure-stops-merging.md) has gone, and nothing grows any more. The load does not fit: all four cores are busy, and 65% of the query nodes' time is in the race detector.

**What was tried.** K1's and K6's fixes. The test is as it was. CI leaves out its twin that is expected to fail, since that would hold four cores for minutes beside CI's other tests.

**On twelve cores too.** At 9cf4d48 it failed `fresh` once in its lane of CI, while other work ran on the machine. Its tightest time is the 15 s after all nodes are killed, when queries time out and are then refused.
In that time the median read took 1.4 to 3.0 s at its worst in five runs on 10 or 12 cores, and 1.0 to 1.8 s in three of f42164c. One pair of profiles showed no more CPU in the newer build. So it may have got worse, which was not settled.

**A profile of the collapse,** near 828cfc4b on four shared cores, where it failed `fresh`, `recovers` and `valid-run`, was flat: scans 23% of query nodes' time, parsing and planning 14%, views' steps 10%. Queries of 3 ms waited 2 to 4 s, and every traced 429 was for a swamped tenant.
A starved node closes all but one of its slots for short queries. With all left open, on four quiet cores with `GOMAXPROCS=10`, 2,376 and 1,525 reads were answered in 70 s, against 1,672 and 1,362. It still collapsed, so that was not kept.

**On twelve cores too.** At e4a1591, in CI's own lane on an otherwise quiet machine, `fresh` failed twice in one run, late in it. The run before, without f2c2583, had passed. At a8d38bd it collapsed in CI itself.

**Fix.** 24f57e6 and 26148cd [halve what it needs](../queueing-delay.md). It still does not fit four busy cores, and on six it can fail.

It was not run again after [CHK9](chk9-the-burst-broke-freshness.md)'s fix, which removes work that readers added when logs were slow.
