# Searching for words

## The problem

Someone who has an order number or an error message seldom knows its field. `ILIKE` on each field reads all text of all blocks.

## Options

| Option | Why not |
| --- | --- |
| No index | A search over weeks reads every string column. |
| A filter that query nodes build on first reading a block | Only those who search would pay. But a search is nearly always the first to read its blocks. |
| A filter for each column | One read for each of hundreds of columns. |
| An inverted index, or trigrams | They find rows and substrings, but are a large part of the text's size, for every tenant. |
| **One Bloom filter of tokens for each kept block** | Chosen. It reuses the pages and the probe of the filters for ids. |

Only the first and the last were built: the first is what a fresh block gets.

Nearly every event has a unique id, which would be most of the filter. Packed ids already have a filter of their own, so they are left out, and a token that
could be the end of an id asks that filter too. The price is that a number of eight digits can't be ruled out of a block that has UUIDs: it might be the start of one.

Tokens are runs of ASCII letters and digits. With Unicode's classes, a new version of Go could have made stored filters deny words that their blocks have.

## Cost and gain

`BenchmarkMerge/*/100x1000/small` in `bench/writepath`, without and with the filter in turn, three times each, on a busy machine:

| Events | ns an event, without | With | Bytes an event, without | With |
| --- | --- | --- | --: | --: |
| standard | 343, 344, 365 | 350, 349, 368 | 28.57 | 29.08 |
| narrow | 233, 172, 172 | 180, 177, 179 | 19.92 | 20.35 |
| lines of prose, nearly all distinct | 446, 422, 428 | 695, 694, 695 | 31.91 | 34.17 |

So the main job pays about 6 ns an event, and a log of prose 270.

Over six blocks of 40,000 events, two searches for a word that is nowhere fetched 5 KB with the headers. Then a word in one block fetched 274 KB, and a word in
all of them 1.36 MB more. Where blocks are read, a search of narrow events took 29 ns a row, since each distinct string is tested once.

## What a test found

I expected a 16-digit id to be ruled out by its own column's filter. It never was in a block that also had UUIDs, whose first eight digits it might end with.
The length of a column's prefix can be worked out from the header, and that settles it.
