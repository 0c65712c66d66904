# HIS4: After a power cut, rules never said that they had been blind

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAPowerCutAfterTheCoverageHasGrownLeavesItWhole` in internal/alert
- Cost: the file takes at least 4 KiB, and one more sync each time that it doubles

**How it showed.** After 20 s without power, a rule with a period of 2 s had no `unknown` in its history.

**Cause.** `alerts-evaluated.json` grew in place without a sync, so it ended in zeros, and passed for missing.

**Fix.** The file is overwritten only at its present length, and is replaced with twice the room when it must grow. A file of several pages can still be torn. A rule with a window is then evaluated for the gap or says `unknown`, since the ingest nodes' restart shows the outage.
