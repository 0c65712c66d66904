# F4, F5: The benchmark's checks of levels passed steady growth, and its page cited a tag that a clone lacks

- Status: fixed
- Kind: docs
- Test: `TestSteadyGrowthIsNotLevel` in bench/report
- Cost: none

**How it showed.** A figure that grew steadily from zero passed as level. The docs did not say that panels' windows were 11 to 41% full, compared peers at one size of batch only, and named the baseline by a tag.

**Cause.** The allowance for a level was wider than such growth over a short run.

**Fix.** A level is now a slope, and the verdict is `unknown` if the run is too short to tell. [The benchmarks](../runs/benchmarks.md) give each run's commit and how full its windows were, and compare at three sizes of batch. Commits between bc6673b and 8f3940e were folded into the latter, so their hashes identify a run but can't be checked out.
