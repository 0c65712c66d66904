# NR11: A backup succeeded over a block that had been cut short, and could not be restored

- Status: fixed
- Kind: false comfort
- Test: `TestABlockThatWasCutShortIsCopiedAgain` in internal/backup
- Cost: one `stat` for each block in a folder

**How it showed.** With one block of a backup's folder cut to no bytes, as by a copy of that folder that was interrupted, the next run succeeded, and its restore failed.

**Cause.** A run took any block that was listed for whole.

**Fix.** It compares each file's size with the catalog's, and copies a short one again. Damage that keeps the size still takes `--verify`, which reads every block.
