# DP1: A delete can stall a large tenant's panels

- Status: partly fixed
- Kind: hang
- Test: `TestDeletesSpoilNoPaneThatWasBuiltWithHelp` and `TestADeleteSpoilsNoSlice` in internal/query. `TestADeleteSpoilsNoPaneOfAMode` in internal/query is expected to fail
- Cost: views' sketches take twice the bytes, and folding up to a tenth longer

In [both `hour` runs](../runs/reference-after-ab18a17.md#hour), the worst waits after the cold start came a few seconds after the slowest delete, and in the second they were the largest tenant's. It had about 190M rows.
On 5ef34b75 panels waited 8.6 s. On 332935be, on a busier machine, they were slow for over a minute, some timed out, and other tenants' alerts took up to 1.4 s. No checked answer was wrong.

**The cause** was that rows could not be taken out of most distinct counts, or of some extremes, so those panes were built again from blocks. Views now [count the rows behind them](../counted-results.md). Why the second build was worse was not traced.

Panels that summaries serve had causes of their own, which [are mended](../deletes-beside-summaries.md).

**Still open.** Panes are built again:

- after hundreds of deletes at once, or one that takes over a million rows from a pane;
- for an exact count of over 16,384 values, unless the delete is by that field;
- once, for a sketch that was borrowed from such a count;
- for weighted aggregates, `mode`, `stddev`, `corr`, `string_agg` and `array_agg`.

No fix of those was tried.
