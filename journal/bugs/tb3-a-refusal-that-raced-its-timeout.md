# TB3: Under the race detector, a test's refusal for size raced its timeout

- Status: fixed
- Kind: test
- Test: `TestOwnRules/many_events` in test/composite
- Cost: None

**How it showed.** By timing the test's queries under the race detector on shared cores. A window over 1,100,000 events, which must be refused as too large, took 20 s of its 30 in two runs, and timed out in the third.

**Cause.** The scan gathers a million rows before it knows that there are too many. That takes a second or two, and the detector makes it about ten times slower.

**Fix.** Under the detector, that one query has ten times the default timeout. Without it, which CI runs too, the test is as before.

The same survey found two tests in internal/query with little to spare beside that package's heavy parallel tests. They now run alone, with the same limits:
`TestViewsAreBuiltFromSlicesWithoutReadingABlock` and `TestAShardWhoseLogIsSilentIsNamedThoughItsSnapshotIsAtHand`.
