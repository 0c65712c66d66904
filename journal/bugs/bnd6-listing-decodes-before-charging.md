# BND6: listing a long label's values passed the memory

- Status: fixed
- Kind: crash
- Found by: a model's outside test of fe104f07
- Test: `TestBoundsOfPromQL/labels` in test/contract

**How it showed.** `label/statement/values?limit=10` over 300,000 labels of 4 KB got the node killed.

**Cause.** Up to 32 blocks' dictionaries were decoded at once, and charged afterwards. All values were kept, whatever the limit.

**Fix.** A column's decoded size is reserved from its header first, and fetchers wait for each other once they hold a quarter of the query's memory. A listing keeps only the least values that its limit needs. The script's call is answered in 1.0 s.

**Cost.** Listings of one uncached block no longer share the fetch of its header. Not measured.
