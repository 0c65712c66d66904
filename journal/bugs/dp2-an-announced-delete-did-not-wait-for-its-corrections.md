# DP2: An announced delete did not wait for its summaries' corrections

- Status: fixed
- Kind: hang
- Test: `TestAnAnnouncedDeleteWaitsForItsCorrections` in internal/compactor
- Cost: such a delete takes longer, within its 10 s

The manual says that a delete which waits for its search also waits for its rows to be saved beside the summaries. It did not, so the next refresh fetched those rows itself, for each panel, and the compactor did its work twice. No answer was wrong.

**The cause.** The delete stops waiting once under half a million rows are left, and the shard counted each waiting summary as one row. It now counts the summary's rows. [The journal](../deletes-beside-summaries.md) has the runs.
