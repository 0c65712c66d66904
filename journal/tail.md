# Tailing

**Problem.** The page's live list asked for the latest 100 events every 5 s, and so showed 500 lines of 2,000. Asking for those after a time is no better: events come late, and many share a time.

The options were weighed by their failures, and only the last was built.

| Option | |
| --- | --- |
| A query over the live blocks that are newer than a position | Compaction merges fresh blocks with older ones after 10 s, and rows don't keep their positions |
| A stream from a query node that pins the log | Exact while the node lives. But a paused terminal holds up collection for all tenants of the shard, and the place is lost with the node |
| **Read the log's Data records from a cursor, and fetch the blocks that they name** | No state and no pin. It relies on the delay before trimming and collection, and so can fall behind |

**The cursor counts events.** The first design had only positions. Then a trimmed log can't say whether anything was missed, and a quiet dataset on a busy shard would be warned for nothing.
Each shard already counts a dataset's events. With that count in the cursor, a call with nothing new reads no log, what was missed is known exactly, and a page can end inside a block.

A shard that the dataset has just spread to has no place in the cursor, and its count may include an earlier life, before a drop or a narrowing. It left that empty, so its live rows bound what can have been missed.

Deletes come from the same log, since the catalog forgets one once no live block needs it.

**What it costs.** Each tail fetches and decodes fresh blocks whole, past the cache. That is right for a few people watching. Hundreds of tails on one dataset would want the flow of the views.
