# SK3: One failed read or damaged hash made a blob node forget many spilled deletes

- Status: fixed
- Kind: false comfort
- Test: `TestARunsFaultCostsNoOtherDeletes` in internal/blob/volume
- Cost: A file of spilled deletes is read twice when it is merged. One that is damaged stays as it is until the deletes are no longer held

**How it showed.** In a model's review of [NB3](nb3-deleted-blob-comes-back.md)'s fix, on a fake disk. One read that failed once during a merge lost all 500 deletes of a run, and no error was reported.
One damaged byte in a run made the next merge lose 460 of 500 new deletes. A node that had missed those would have brought the blobs back, until the search for orphans.

**Cause.** A merge took a failed read for the end of its source, and then removed that source. And it trusted its sources' order: one hash that was too high held back the rest of its run, so the result was not sorted, and searches missed.

**Fix.** A run that can't be read, or is out of order, is left out of the merge and kept. A read that fails during the merge fails the spill, which is tried again.
