# BND8: series with many labels blew up the compactor

- Status: fixed
- Kind: crash
- Found by: a model's outside test of fe104f07
- Test: `TestSamplesAreMergedByTheirDecodedSize` in internal/compactor/plan, and `TestTheSizeOfATableIsKnownBeforeItIsRead` in internal/block

**How it showed.** 600,000 series with 200 labels got a compactor of 256 MiB killed, again at each start.

**Cause.** A job was sized by compressed bytes and text, but decodes 12 bytes for each run of each label of all its inputs.

**Fix.** Each label's column begins with its number of runs, so a block's decoded size is known without decoding. A job is divided by that, and reserves it. The script's compactor peaks at 172 MiB, and leaves 33 blocks of 300.

**Cost.** A small compactor merges such series in smaller jobs, and leaves a block alone once it is half of a job's limit.
