# Erasing lazily, and erasing the delete's own text

**Problem.** One user's events are in nearly every large block, so erasing a delete rewrites a dataset's whole history, at [0.9 µs a row](compaction-against-deletes.md#what-erasure-costs). Passes came every 10 minutes
to a day, or at 64 deletes. That is 30 passes over each event in 14 days. A burst of 250 deletes on 512M rows rewrote 505M to 589M rows in three runs, and on 48M rows it rewrote them up to twice.

**The bound is now a setting, and a week by default.** That is a deliberate change in what a tenant gets unasked: deleted rows used to be gone within about a day. The same burst now rewrites nothing until the
deadline, when all that have gathered share one pass. Three rules bring a pass forward, because waiting is not free:

| Rule | Why |
| --- | --- |
| Half of the limit on pending deletes is in use | Five deletes a second must never be refused. Starting at the limit itself would refuse them for the length of a pass. |
| Checkpoints have written as many bytes of conditions as the pass would write | Each checkpoint carries every pending condition. Without this, 8 MiB of them would be written every 10 s for a week, in each shard. |
| A block has lost a quarter of its rows | Rewriting then costs at most three rows for each one deleted. |

The first is a record, Hasten, and not a number in the compactor: limits belong to tenants and can change, and only ingest nodes know them. Every shard is asked for its load, not just the home shard,
since one shard holds the deletes of datasets with many homes. 1,500 deletes of 15 KB at five a second, on 800,000 rows without `--hurry`, were all accepted, and 115 to 250 were listed when I looked.

**The text.** A condition such as `email = '…'` is as private as the event. It stayed in the log nodes' files, which are rewritten only when there is enough garbage: on a quiet node, never.

- *Rewrite on a timer.* Simple, but every log node would rewrite all its state every few minutes for ever. Not built.
- *Keep the text in a blob, and only its name in the log.* Then collection erases it, but replay would need the blob store to know what a record means. Not built.
- *The state machine tells the log.* Chosen. It names a position and a deadline (`log.Eraser`), and any rewrite that comes sooner will do. The log still knows nothing of deletes.

Reading the rewrite showed a second leak: a chunk of records that straddles the trim point was copied whole, trimmed records included. It is now split.

A delete is listed by `GET …/deletes` until the blocks that had its rows are collected, and not just until they are replaced, so an empty list means something. That costs three more checkpoints before the text can go.

**Checked.** The checker's delete now has the mark in its condition too, so one search of every node's files covers both. It was not run without `--hurry` before; now it sets `"10m"` and allows just that.
In one such run the event and the text were gone 3.6 minutes after the check began. A planted bug that keeps the text in checkpoints is caught. The log's simulator runs all its seeds again with erasure on.

**Wrong guess.** I expected pending deletes to cost nothing while they waited. But each Delete and Expire record tested every block against every pending delete, on the log's replicas. That was harmless
at 64 deletes and would not be at 8,192. Now a record tests only what it adds.
