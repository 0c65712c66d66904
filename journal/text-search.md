# Patterns, lists and stars

**Problem.** On real logs a regular expression took 70 times ClickHouse's processor time, and `ILIKE` 15 times. An `IN` of two ids fetched 40 times the bytes of an `=`.
A `SELECT *` fetched and decoded each of a block's 300 columns, one after another, for every block that had a candidate. A sixth of the `varied` run's queries have a pattern.

**Roofline.** A message of 100 bytes takes about 10 ns to read from memory. A DFA is bound by one dependent load for each byte, so 2 ns.

## What was built

- **One search for substrings** (`base/substring`) tests three of the string's bytes at 32 places at once, less ASCII's case bit. `LIKE`, `ILIKE`, `search()` and the literals of a regular expression all use it, so no text is folded.
  Four characters fold into ASCII, and a text that may have one takes the old way.
- **A DFA** is made from the existing NFA once 8 KB of text have got past the literals. It is whole and immutable, so goroutines share it without a lock. A pattern whose table would pass 128 entries a step keeps its old matcher.
  A lazy DFA, as in RE2, would cover those too, but needs a cache for each goroutine. It was not built.
- **A filter on a field calls the test directly,** and not through `Eval`. A long `IN` first asks a bitmap of hashes.
- **A `*` is read last.** One scan without it finds the events, and a second visits only their times. It picks their pages, with neighbouring small columns in one request.
  Keeping references to rows in the partial result would save the second scan, but partials merge through their encoding, which has no place for them.

What a pattern is charged, and so which are refused, is unchanged: stored deletes depend on that.

## Figures

`go test ./internal/engine -run '^$' -bench 'Text$'`, ns a row of decoded messages, on a busy Xeon. Three alternating runs each.

| Filter | Before | After |
| --- | --- | --- |
| `LIKE`, common word | 183, 292, 253 | 41, 64, 60 |
| `LIKE`, rare | 154, 256, 189 | 35, 56, 51 |
| `ILIKE`, common | 1,466, 1,726, 1,352 | 49, 74, 75 |
| `ILIKE`, rare | 1,090, 1,472, 1,313 | 50, 73, 78 |
| Regular expression, common literals | 3,681, 5,435, 4,666 | 87, 139, 129 |
| The same, rare literals | 4,318, 5,416, 3,897 | 55, 87, 74 |
| The same, no literals | 2,454, 3,414, 2,917 | 197, 259, 267 |
| `search` of a field | 960, 980, 864 | 35, 54, 54 |
| `search` of all, rare | 339, 390, 305 | 39, 50, 49 |
| `IN` of 60 users | 37, 41, 42 | 11, 18, 15 |

So the literals alone (the rare cases) gain 4 to 80 times, and the DFA alone (no literals) 12 times.

**In a cluster,** with one `varied` tenant: processor ms of the query and blob nodes, for three runs in a row on a very busy machine. ab18a17 had 7.0M rows, and this build 5.7M.

| | ab18a17 | After |
| --- | --- | --- |
| A rare regular expression | 32,930, 33,019, 34,121 | 472, 463, 502 |
| `ILIKE` | 9,835, 10,106, 8,862 | 398, 401, 396 |
| `*` of 100 old events in a row | 2,874, 33, 33 | 76, 50, 36 |
| `*` of about 50 scattered ones, by `LIKE` | 3,004, 1,710, 1,838 | **3,610,** 865, 833 |
| `*` of the 20 longest messages | 2,524, 2,086, 2,302 | **2,725, 2,752, 2,631** |

The last got slower, most likely because the second scan worked out the sort key of every row between a block's first and last event. It now skips the other times, which was not timed. It still decodes those rows.

## Not done

- **Rare strings still take three to five times the roofline,** in calls for each row. One search over a chunk's whole text would mend that, but a cold scan is now bound by decompression.
- Using [the word index](clustering.md#the-word-index) for patterns.
