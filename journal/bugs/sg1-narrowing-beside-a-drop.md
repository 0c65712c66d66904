# SG1: A new dataset could inherit the fields of the one that was dropped under its name

- Status: fixed
- Kind: wrong answer
- Test: `TestANarrowingBesideADropLeavesNothingToTheNextDataset` in internal/writer
- Cost: A Narrow record has a new section (tag 50), which earlier builds can't read. One that meets a change of settings is void, and empty shards leave the read set a round later

**How it showed.** In random interleavings of batches, deletes, drops and changes of width on fake logs, with pauses and no loss: once in some thousands of runs.
A dataset had shrunk to one partition, and a retention worker had read the fields of its empty shards, to take those out of the read set. The dataset was dropped, and a batch came during the drop.
The worker's record arrived after the drop's delete, and gave the old fields to the new dataset. Their names then stayed for good and counted as known, so neither a rule nor a delete that named one was refused:
`user IS NULL` would have deleted every event.

**Cause.** A Narrow was void only after a change of width, and the drop of a dataset with one partition makes none. The end of a drop shrinks the read set, which also voids it, but not if a batch has come meanwhile.

**Fix.** A Narrow names the version of the settings that it was decided on, and is void under any other, and during a drop. Every drop raises the version.
Records of earlier builds replay as they did, so a dataset that has inherited fields keeps them until it is dropped.
