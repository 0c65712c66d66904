# TC3: On a slow machine the demo took minutes to say where to look

- Status: fixed
- Kind: test
- Test: `TestOnlyASlowMachineLeavesAGapInTheDemosPast` in internal/cli
- Cost: on a machine that can't make up the demo's 15 minutes of past in 15 s, its charts open with a gap

**How it showed.** Under `-race`, with four or five packages on eight cores, `TestDemo` took 84, 120 and 121 s, and once gave up after its two minutes of waiting for the demo's advice.

**Cause.** The demo made up all of its past first, however long that took.

**Fix.** After 15 s it skips to the last half minute. `TestDemo` is unchanged.
