# Comparing a panel with an earlier period, and the bytes of each field

**These features are not in the product.** They are in commit 36845d6e, and the next commit took them out, since the round that followed was for bugs. The hashes below are of commits that never landed.

Users' trials found that last week's line needed a `UNION`, that figures had no units, and that nothing said which fields cost most.

## A comparison is a second query

| Option | Outcome |
| --- | --- |
| One statement with a `UNION` | Not built. A composite statement is never partial and has no instalments, and the page would have to rewrite users' SQL |
| One statement over both ranges, with `FILTER` | Not built, for that rewriting. Buckets would also need an expression of `time` that summaries don't serve |
| The same statement with its range moved | Chosen. It has the shape of any other panel, and works alike for searches, SQL and PromQL |

The fear was that one view would span both windows, and so build a week for a panel of an hour. It does not.
That was tried on 12 million events over nine days, with `up --hurry` and one query node, on a crowded machine. Each pair of queries was asked every 5 seconds.

| Query | Rows scanned for the earlier range, first run | In later runs |
| --- | --- | --- |
| A day's counts, also with `IN` and with the `CASE` of top values | 1,263,557 | 2 to 113 |
| A day's exact p99 | 1,355,540 | 2 to 113 |
| An hour's exact median | 34,245 | 9 to 199 |

Both views of the hour took 0.07 s in all, and under 240 KB. `EXPLAIN` showed summaries in use for a list of values, and for buckets moved by a minute.
They covered nine tenths of the day three days back, but under a tenth of the one a week back. Why was not looked into.

Both periods come from one load, so that a refresh never sets one range beside another's past. The present figures are shown as a preview meanwhile.

Buckets need care. A search's get another origin if their width does not divide the shift. A statement has its own origin, so the page checks that the shift is a multiple of
`$step`, or of the greatest divisor of the rows' distances, and otherwise says why it draws nothing. A narrower step would have meant thousands of buckets for a short shift.

## Sizes come from a priority sample of headers

A block's header has the length of each column, so no events are read. The compactor could have kept sums in the log, but that changes a stored format for a figure that is seldom wanted.

An even sample of blocks would be mostly the small ones that wait for compaction. So each block gets its bytes over a hash of its name as a priority, and the 256 highest are read.
That is exact up to 256 blocks, needs one pass and bounded memory, and gives the same answer twice. Listing the blocks still takes time in proportion to their number.

`dataset show` took 81 ms for the 70 blocks above. The sample was tested on up to 80,808 made-up entries and 513 real blocks, and not on a large cluster.
