# S11: A repartition could go on for ever, since every waiting ingest node began it again from the first page

- Status: fixed
- Kind: hang
- Test: `TestALongHandoverFinishes` in internal/writer
- Cost: a new section in the Open record, and one more question for each shard that gives up keys. Whoever takes over a stalled handover first waits 1 to 2 s

**How it showed.** With 4M keys and 24 ingest nodes, growing from 1 to 8 partitions was unfinished after 93 s, and most batches failed meanwhile.

**Cause.** Each node with a waiting batch ran the whole handover, from the first page, and was cut off after 30 s. Once nodes times work passed 30 s, none reached the last page. Asking the taker which receipts it lacks had spared the appends, but not the reading.

**Fix.** Each Open says where its page begins, which vouches that all takers have the pages before. The first taker keeps the highest such cursor, and a node goes on from there. A node that sees another move the cursor waits until that one finishes or stalls. The cursor is only a hint, so it is in no snapshot: without it the earlier pages are offered again.
