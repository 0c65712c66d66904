# DP1: A delete can stall a large tenant's panels

- Status: open
- Kind: hang
- Test: none. `bench/standard --rate 100k --dense 1h --duration 30m --cores 0-1` shows it

In [both `hour` runs](../runs/reference-after-ab18a17.md#hour), the worst waits after the cold start came a few seconds after the slowest delete, and in the second they were the largest tenant's. It had about 190M rows.
On 5ef34b75 panels waited 8.6 s. On 332935be, on a busier machine, they were slow for over a minute, some timed out, and other tenants' alerts took up to 1.4 s. No checked answer was wrong.

**The likely cause** is that a row can't be taken out of a sketch of distinct users, so [those panes are built again](../edges-and-kernels.md) from blocks. It was not traced in these runs.
The second build lets [fewer queries scan on busy cores](../settling.md), which may have made it worse.
