# NY4: A query node that was switched off kept deleted events in its disk cache

- Status: fixed
- Kind: false comfort
- Test: `TestTheFilesAreOfNoUseWithoutTheirProcess` in internal/query/blockcache
- Cost: one pass of AES over each column that is written to the disk cache or read from it; a search of the files no longer shows whether the cache has dropped a column, so tests of that must go by the files' names

## How it showed

The documents admitted it: erasure had no bound while a query node stayed down. A node that returns does empty the folder at once, even while every log node is silent (checked on real processes, and by `TestFilesThatCouldNotBeRemovedAreTriedAgain`). But one that is scaled away never returns.

## Cause

The files held columns as they are in the blocks, and only a running process removes them.

## Fix

No later process reads these files, so each is encrypted (AES-CTR) with a random key that is kept only in memory, beside its checksum. They are unreadable from the moment that the process ends. A running node removes them as before.

The file `repeating-queries` must outlive the process, so it still has the text of [rules' queries](kn29-deleted-values-in-names-and-files.md), though no events, until the node starts again or its folder is wiped.
