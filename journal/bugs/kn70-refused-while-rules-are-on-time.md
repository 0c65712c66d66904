# KN70: Batches are refused as a surge while no rule is late

- Status: open, no time
- Kind: broken promise
- Found by: [runs on real machines](../runs/zones-on-real-machines.md)
- Test: `TestNoBatchIsRefusedOnceRulesAreOnTime` in internal/ingest is expected to fail
- Cost: none

**Causes.** A cut is lifted by steps, so refusals go on for seconds after one late moment, as the test shows. And by the code, rules count as late from 50 ms over their usual time, or when any dataset's views are slow to advance, even one with no rule. Which of these the runs met is not known.

**What was tried.** Only that test. To lift a cut at once would make rules late again in a lasting surge, so this belongs with [KN13](kn13-a-surge-is-cut-too-far.md).
