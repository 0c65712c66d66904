# K8: `TestPromises` fails under `-race` on four cores

- Status: open
- Kind: test
- Test: `taskset -c 0-3 go test -race -count=1 -run 'TestPromises$' ./test/check`, which CI runs on all its cores
- Cost: none
- Known issue: Under `-race`, `TestPromises` needs more than four cores, or it can fail its check of freshness. Answers stay exact. Run it alone, on a larger machine.

**How it showed.** At bc6673b it failed `fresh` twice in two runs, with 5 to 12% of queries answered. On 247c09f it failed twice in three, with 41 to 50% answered. The two that failed shared a disk with each other.

**Cause.** The collapse of [K1](k1-erasure-stops-merging.md) has gone, and nothing grows any more. The load does not fit: all four cores are busy, and 65% of the query nodes' time is in the race detector.

**What was tried.** K1's and K6's fixes. The test is as it was. It has no twin that is expected to fail, since that would hold four cores for minutes beside CI's other tests.
