# The block format

**Problem.** One format has two jobs. A fresh block has 130 to 5,000 rows and lives for seconds, so its cost is CPU, much of it
per column. A kept block has up to a million rows and must take at most 22 bytes for a narrow event.

All figures are from `bench/writepath` on one pinned core of a machine that was busy with other work (load 15 to 60 on 32
cores). Sizes are exact. Times moved by up to 2x between runs, so lists give every run, in order.

Version 2 replaced the planes and cut columns into pages: see [block-pages](block-pages.md).

**One layout, two efforts.** The reader is the same; the writer is told how hard to try.

| 100 blocks of 1,000, merged, before filters | Narrow B/event | ns/event | Standard B/event | ns/event |
| --- | --: | --- | --: | --- |
| Packed bits, S2 | 22.7 | 233, 219, 213 | 37.9 | 474, 428, 441 |
| Huffman-coded byte planes, zstd | 18.3 | 322, 301, 301 | 27.1 | 547, 638, 629 |

A million narrow rows took 17.9 bytes each, 8 of them the random id, and 19.4 once filters were added. I expected to need
sorted dictionaries to reach 22. Numbering strings in order of first use was enough: common ones get low codes, so the high planes
nearly vanish, and a merge needs no sort. The price is in decoding, 1.5 to 7 ns a value for planes and 12 for `user_id` with its
dictionary. A cache of decoded columns pays that once.

**S2 in fresh blocks**, on standard events, parse and encode:

| Rows | Without: B/event | ns/event | With: B/event | ns/event |
| --: | --: | --- | --: | --- |
| 130 | 62.2 | 1017, 1008, 983 | 50.9 | 1121, 1076, 1033 |
| 1,000 | 43.1 | 752, 759, 753 | 35.1 | 821, 806, 772 |
| 5,000 | 35.4 | 742, 722, 746 | 32.9 | 911, 775, 820 |

Kept: about 70 ns for 3 to 11 bytes, each of which is written three times and read at least twice more.

**Values without gaps.** A slot for every row would be simpler to scan, but a batch with thousands of rare fields would then cost
rows times columns, in the builder, the merge and the cache. So a column has only its values, and a ranked bitmap or a list of rows.
This was settled by argument; `TestSparseFieldsCostByTheValue` holds it.

**Numbers.** `1` and `1.0` are one number, so a field of 27.738 and 28 is one column of scaled integers. Dividing a scaled
integer below 2^53 by a power of ten gives the same float64 as parsing its text, so neither the parser nor the merge touches floating
point. Only integers that a float would round get a column of their own.

**Merging** scatters one field at a time to the rows' sorted places. The first version (69fdbe7) allocated 200 to 350 bytes an
event, and copying and clearing led its profile. With an arena for decoded columns, a reused output buffer, and packing four values at
a time (9793189), standard events went from 694, 662, 631 ns to the figures above. Decoding alone did not measurably
gain, except for one-byte codes. Ten blocks of 100,000 still take 668, 620, 607 ns an event (narrow: 288, 310, 308), and allocate
150 to 250 bytes: scratch space that large is not kept.

**Finding one id.** My first answer was that comparing packed ids is cheap enough. It took 1.07, 1.20, 1.17 ns a row, bound by memory, and
a cold search read 8 to 16 bytes for every row of history. Two changes (6b268df):

- In memory, two bytes of hash for each string, built by the first search and scanned with `bytes.IndexByte`: 0.092, 0.098, 0.091 ns a row.
- On disk, a Bloom filter cut into pages with their own checksums. A cold block costs its header and one read of 132 bytes, and
  0.8 to 1.0% of blocks are fetched for nothing. It adds 1.5 bytes to a narrow event. Only `field = 'text'` under `AND` uses it; `IN` and deletes do not yet.

**Hostile blocks.** A constant column takes no bytes, so 40 bytes could claim 33 million rows. Writers now pad every column to
1/256 of what it decodes to, and readers insist on it. The fuzzer mends checksums before each try, or it would test nothing else.
It ran 470,000 inputs in four minutes without a finding, which is a short run.
