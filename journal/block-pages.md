# Reading parts of blocks

**Problem.** Over long history, decoding took 41% of the query nodes' CPU. A column of a million rows was fetched, verified and decoded
whole, at 1 to 11 ns a value, for three uses: the few thousand rows at a sliding window's start, the dozen rows that a delete hides in each
block, and real scans.

Figures are from `bench/writepath` on standard events, unpinned on a machine that was busy with other work (a load of about 50 on 32 cores). Sizes are
exact. Times give the best and the worst of four runs, before and after side by side.

## Patches instead of Huffman codes (1734912)

Skewed integers were Huffman coded a byte plane at a time, which is serial and has to be put together again. Now each has its low bits
packed, and the few that have more list the rest. Both steps run eight values at a time in AVX2, with plain loops on other processors.

| ns a row, whole column | Planes | Patches | B a row, planes | patches |
| --- | --- | --- | --: | --: |
| `time` | 5.6–6.6 | 1.9–2.6 | 0.17 | 0.04 |
| `duration_ms` | 5.0–7.3 | 1.3–1.6 | 2.11 | 2.15 |
| `status` | 3.5–3.6 | 0.8–1.0 | 0.29 | 0.26 |
| `service` | 1.3–1.4 | 0.7–0.9 | 0.53 | 0.66 |
| `user_id` | 10.5–11.5 | 4.4–5.3 | 2.64 | 2.54 |
| A fresh block of 5,000: header and 11 columns | 38–44 | 15–19 | | |
| The same, of 130 | 103–130 | 92–138 | | |

I expected to pay about a bit for each column, 1.4 bytes of the 22 that a narrow event may take. It went from 19.42 to 19.58 bytes, and a
standard one from 27.66 to 27.92. Huffman codes cannot go below a bit a value and planes cannot see each other, so the most skewed columns shrank.

Part of that, and of the gain for `user_id`, is that strings such as `user-231448` no longer go through zstd or S2. Their common prefix is stored once, and the tails in a plane.

The smallest blocks did not gain. They cost 12 to 18 µs each, about a fifth of it the header and much of the rest allocation.

**No gain: memory that is not cleared.** Clearing was 23% of the profile of decoding. Allocating without it (through `strings.Builder`)
changed the best of three runs by between −11% and +15%, column by column. The first write to the memory pays for the cache misses, whichever write it is.

## Pages

A large column is cut into pages of 12 to 24 KiB, each with its own checksum, and the header of a sorted block gives the time of every 16,384th row.

Row groups, with all columns of some rows together, would make one request of a deleted row's values. But a scan of one column would then be hundreds of
requests, and three hundred rare fields would each pay a header in each group. With pages each column picks its own number of rows, and a scan is still one request. This was settled by argument.

A dictionary is paged apart from its codes, and cached apart, so all edges of a block share it and the numbers that queries have noted on it.
The engine is not aware of pages: it is handed shorter columns and told which rows they are.

| For a block of a million rows | ms | MB fetched | Requests |
| --- | --- | --: | --: |
| 50,000 rows of four columns | 0.30–0.40 | 0.2 | 5 |
| The same columns whole, before, added up | 15–19 | 3.1 | 4 |
| Find the rows of a user who has about 5 | 1.7–2.5 | 2.5 | 2 |
| who has about 1,000 | 1.2–1.8 | 2.5 | 2 |
| Copy 11 columns of about 5 rows (one run) | 0.5 | 1.0 | 42 |
| about 50 | 3.4 | 7.3 | 33 |
| about 1,000 | 8.1 | 9.0 | 12 |

Times leave out the fetching. From about fifty rows on most pages are touched, so a busy user still costs most of the bytes of the columns.
A search stops reading the dictionary at the page that has the string. Strings are numbered by first use, so that is early for anyone with many rows.
A user who is absent costs one page of the filter, which columns now get if they have one distinct string in 16 values, where it was one in 8.

Under the standard load at 150,000 events a second, two minutes in and with only 9 million rows of history, decoding was 5% of the query nodes' CPU.

## Erasure and merging

I hoped that erasure could copy the pages that no dropped row touches. It cannot gain much. The workload's median deleted user has 12 rows in a million, a page has
thousands to tens of thousands of rows, and over long history one pass applies many deletes. It would also need pages of uneven length, and would leave the filter and the dictionary to rewrite. It was not built.

Instead `Erase` (eef1b2d) decodes and encodes each column with no sort, scatter or hashing in between, and a merge scatters rare fields by rank (16c0353).

| ns an event | Before | After |
| --- | --- | --- |
| Dropping 105 rows of a million | 571–629 | 225–305 (as a merge: 372–486) |
| Merging 10 blocks of 100,000, kept | 547–637 | 369–406 |
| 100 of 1,000, not kept | 344–418 | 269–333 |
| 200 of 130, not kept | 552–676 | 486–704 |
| Parsing and encoding 1,000 | 550–750 | 545–922 |

What is left of erasure is spread evenly over the encoder: patches, presence, and the filter.
