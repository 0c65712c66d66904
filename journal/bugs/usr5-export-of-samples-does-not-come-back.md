# USR5: an export of samples came back as plain events

- Status: fixed, for exports of this release
- Kind: other broken promise
- Found by: a model's outside test of fe104f07
- Test: `TestSamplesAfterASlip` in test/contract

**How it showed.** `send` said that 10 events were saved. PromQL saw none of them, and the dataset then refused remote write.

**Cause.** `send` saved plain events, whatever the file came from.

**Fix.** An export whose rows are all samples says so in its metadata, and `send` brings it back by remote write. That needs no source, since a sample counts once. It sends a key only with `--again`, so what a delete has just taken stays gone. A file that does not say so is sent as before, with a warning if it is an export with `__name__`. Plain events can look just like samples, and would lose their repeats.

**Cost.** Exports of fe104f07, and those that mix samples with other events, still come back as plain events. Speed was not measured.
