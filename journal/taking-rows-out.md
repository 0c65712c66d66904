# Taking deleted rows out of kept results

**Problem.** One user's events are in nearly every large block. A delete of that user spoiled every kept result of every
repeating query, and all of their windows were scanned again, for the sake of a dozen rows in a million.

**Options.**

1. *Keep the deleted rows' result beside the other, and subtract when answering.* Nothing is rewritten, but deleted values stay in
   memory, a minimum that has gone is found out only in the middle of a query, and every answer pays. Not built.
2. *Thaw the result, subtract, and freeze it again.* Every state needs a way to drop groups, and it costs a merge and a sort. Not built.
3. *Copy the encoded bytes, and change only the groups that lose rows* (0455e6b). Chosen. It may answer "no telling", and the caller then scans.

The result must give every answer that a new scan would, so these needed thought:

- **A group's last row.** `sum(x)` can't tell a group with no rows from one with no `x`, so every group now counts its rows. That is a byte
  and an increment for plans that lack `count(*)`.
- **Whether a sum is whole** depends on its addends, and not on the total. If fractions were taken out and none seems left, two may have cancelled: no telling.
- **A number's scale** differs from block to block, so the rows of a percentile are matched by value.
- **Warnings** have no counts. If a deleted row raised one: no telling.
- **A distinct value** goes only if a delete's condition is on that field alone, covers the result's times and matches it. Its text is
  then blanked too. A small sketch counts each token's rows (6475a0c), so approximate counts of hosts lose rows exactly. Registers must be unmarked by them.

**Figures.** `BenchmarkWithout -by-kind`: 156 standard queries over one block of a million rows, and 20 of the standard load's deletes. One run,
on a shared machine with a load average of 44. Scanning that block's decoded columns takes 2 to 3 ms for the average query.

| | Results that lose rows | Of those, no telling | µs for each |
| --- | --: | --: | --: |
| Counts, ratios, sums, averages | 38-59% | 0 | 7-19 |
| Count with min and max | 45% | 2.6% | 28 |
| Approximate percentiles | 68% | 0 | 56 |
| Exact percentiles | 45% | 0 | 1,585 |
| Top N | 46% | 0 | 631 |
| Exact distinct | 50% | 42% | 53 |

Exact percentiles fell to 693 µs once each total was read from the old bytes and not from the word just written. Both figures are from before they were packed as gaps.

**Since solved by [counted results](counted-results.md).** The 42% is the exact count of hosts: nothing says whether a host has other rows. A count for each group and value would,
but would be paid for in every scan and merge, where a set of hosts is now a bitmap of 60 bytes. By my estimate, not measured, that loses for five-minute
windows and wins only for long ones, which ask for the approximate count. An approximate count of users is also scanned again whenever the deleted user may
hold a register, which for a block's few tens of thousands is often. Leaving the sketch as it was would be within its error, but two nodes would then disagree.

**How it is checked.** Generated queries lose generated deletes three times in a row, with the lost rows scanned in place or copied to a block
of their own, and each answer and its warnings are compared with a new scan's. `-datasets 200` passed.

**Merging pieces first.** A pane's pieces are merged before rows are taken out, and for exact percentiles that sorted a few late numbers into a run of millions. The large run is now copied as it is, beside one of the rest.
Side by side at 100,000 events/s, once, a delete of the largest tenant took 1.70 processor-seconds before and 0.33 after, and the slowest panel 540 ms and 265. Packing runs four entries at a time
gave another 15 to 45% on bags of 100,000 (`BenchmarkBags`), and nothing beyond the noise on small ones.
