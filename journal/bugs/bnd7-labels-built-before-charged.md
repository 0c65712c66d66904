# BND7: a shared long label was copied before it was charged

- Status: fixed
- Kind: crash
- Found by: a model's outside test of fe104f07
- Test: `TestBoundsOfPromQL/labels` in test/contract

**How it showed.** 30,000 series shared a label of 32 KB, and `count(m)` got the query node killed.

**Cause.** A selector built the labels of all of a block's series, and charged afterwards.

**Fix.** Each series is charged before its labels are built, and the first refusal ends the block. A block's decoded labels are reserved before they are decoded too, as SQL does with text. The script's query is 422 after 0.1 s, with a peak of 197 MiB of 512.

**Cost.** A query is refused if one block's labels need more than its whole limit. Speed was not measured apart from [the design](../promql-bounds.md)'s table.
