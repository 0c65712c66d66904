# ZAP7: A CSV that d33a325 began was resumed with other types if its mtime was old

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAnOldFileIsNotTakenForUnchanged` in internal/filesource
- Cost: without the query scope, [UPG2](upg2-an-interrupted-csv-was-not-resumed.md)'s file needs `--text` again

**How it showed.** d33a325 was cut off at 65,000 of 120,000 rows. A longer version with one text cell and an old mtime, as `rsync -a` leaves it, took the file's place. With an ingest-only token `send` succeeded, and a column had 101 distinct values in place of 51.

**Cause.** 9ff428f4, an attempt at UPG2 that was never released, trusted the mtime.

**Fix.** It was undone, since the old bug is only a refusal.

The same test met another refusal, which is listed under UPG2.
