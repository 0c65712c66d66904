# TA2: A test waited for damage that a routine rewrite had replaced

- Status: fixed
- Kind: test
- Test: `TestDamageIsFoundWhileRunning` in internal/log/logserver
- Cost: None

**How it showed.** On a slow machine the test waited two minutes for the scrubber, with `Rewrites:1 Damage:0`.

**Cause.** The test's writes can leave enough garbage for a routine rewrite. If the test flips its bits once that has read the old file, and before it has written the new one, the damage goes with the old file, and there is nothing to find.
Flipping the bits as the new file is created gave the same counters on demand.

**Fix.** If every damaged file has gone and no damage was counted, the test damages the new files. It still needs damage to be counted and a rewrite, and now also every damaged file to be gone.
