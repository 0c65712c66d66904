# NP13: One simulated cluster took 77 s to be whole again after its disks were swamped

- Status: open
- Kind: hang
- Test: `TestReplicasAreSoundSoonAfterSwampedDisks` in internal/log/sim, expected to fail
- Cost: none
- Known issue: After faults on very slow disks, a log node that is rewriting its files can be slow to count as a sound replica again: 77 s in one simulated run of 1,000, where the simulator allows 60. The log serves meanwhile. Wait for `status` before you take a node away.

**How it showed.** Seed 7000599 of `TestSeedsWithSwampedDisks`, on c4440ab. A minute after healing, two of a log's five replicas had all its records, but were not yet sound. No safety rule was broken, and they were sound 17 s later.

**Cause.** Not established. Both nodes were still rewriting their files, for which that seed had drawn chunks of one byte. So it may not happen with real sizes.

**What was tried.** No fix. The limit and the seed are as they were.
