# KN63: Saved slices passed for uncollected blobs

- Status: fixed in the benchmark; the store had no leak
- Kind: wrong measurement
- Found by: a model's reference runs
- Test: `TestSavedSlicesAreNotUncollected` in bench/report
- Cost: the gauge `shardlog_live_slices`

## How it showed

Uncollected blobs rose by 51 to 61% in [three `whale` runs](../runs/reference-after-ab18a17.md) of two minutes. `--whale --rate 20k --history 1M --warmup 90s --duration 15m`, on four shared cores, showed a steady rise of 137%.

## Cause

Three minutes after that run, every name in the store was looked up in the shards' catalogs.

| Blobs | Blocks | Slices | Vectors | Checkpoints | Garbage | Named by no log |
| --: | --: | --: | --: | --: | --: | --: |
| 330 | 78 | 237 | 3 | 4 | 8 | 0 |

So it was neither lag nor a leak. The benchmark took every blob but the live blocks for uncollected, and `whale` brings a new dashboard each minute, whose results are saved as slices. A shard refuses slices beyond half of the blocks' bytes, and a fixed multiple of their number.

## Fix

Retention nodes count the slices, and the benchmark leaves them out. Ten minutes of the same load then held that level, at 94 blobs and +16%. Both runs missed the levels of memory and of the log's length, which was not traced. The `hour` run and the one with killed query nodes were not repeated.
