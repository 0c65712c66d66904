# O7: Growing to 8,192 partitions under fifty times the load never finished, and answers missed the 5 s of freshness

- Status: fixed
- Kind: hang
- Test: `TestGrowthKeepsAnswersFresh` in test/scenario, with `SHARDLOG_FULL=1`, and `TestALongHandoverFinishes` in internal/writer
- Cost: see S11

**How it showed.** On 8,192 shards and eight busy cores, half of the burst was taken and the growth never ended.

**Cause.** Two were found: routine chores crowded out the resize ([starvation.md](../starvation.md#growing-to-8192-partitions)), and [each waiting node began the handover again](s11-handover-starts-over.md). The original failure was not reproduced with either put back.

**Fix.** With both mended, one run of the new test on eight shared cores grew in 0.4 s, and its slowest answer came 0.8 s after the receipt. It saved 59,674 batches in 75 s.
