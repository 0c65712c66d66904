# Lookup tables

**Problem.** A table was replaced by a delete and a batch, and was empty in between. And a percentile over a join needed a row for each different value, so a p99 by plan was 422.

## Replacing

These were argued, not measured.

| Option | Verdict |
| --- | --- |
| Shrink to one partition, and then swap in the home | It changes a setting that nobody asked to change. Blocks that are left in other shards would come back with a later growth, or a rollback. |
| Swap in the home, and copy a delete to the others | Only the caller finishes a delete. If that gives up, the table stays mixed. |
| **A generation in the settings** | Chosen. The home's record raises it, and a shard that adopts it gives up its events. Whatever spreads settings then finishes a replacement: a retention node, a change of width, a restore. |

- **Readers compare, and take no lock.** Each snapshot says in which generations it would have just its events, and a query runs again unless all share one. An empty partition fits any since it was last emptied, so a table that is only ever replaced makes nobody wait.
- **The other shards are fenced first,** since [CON2](bugs/con2-replacement-takes-later-batches.md).
- **It is a call, and not a batch.** A batch's key picks its shard, and knows nothing of order. A try that was held up must not undo the next replacement.
- **After a loss the home decides.** If it lost the replacement, its old events stay. Carrying the removal over, as for a drop, would leave neither version.
- **Erasure** goes by a retired delete of `true`. Keeping one for each replacement would use up `pending_deletes`. With only the latest, a table that is replaced often would never be erased. So the oldest and the latest are kept.
- **The table's views are dropped.** Those of the events are by customer, and don't depend on the table, unless a filter on the table passes its keys to their scan.

**What failed.** Emptying a shard forgot its fields, by a rule that is kept for old records, while the writer left out those that it had listed before. The second replacement then had no known fields. A test of rules caught it.
A backup that was brought forward took a replacement for a batch, and so lacked its key and its audit entry. With the readers' comparison taken out, the test under kills saw mixed versions within 3 s.

## Aggregates below the join

| Option | Verdict |
| --- | --- |
| Send the table to the scans, and group by plan there | Not built. It needs unique keys and a small table, and each replacement would build the events' views again. |
| **Send each customer's state, and merge above the join** | Chosen. A row that the join repeats is merged into the binary digits of [a weighted state](definitions.md). |

`go test ./test/composite -run XXX -bench Lookups -benchtime 7x -count 3`: 5M events, four plans, customers by Zipf 1.05, and a whole cluster on six quiet cores of an AMD EPYC. Each range is of three medians of seven.

| Aggregate | Customers | By customer, first time | By plan | By customer, repeated | By plan |
| --- | --: | --- | --- | --- | --- |
| `percentile_disc` | 100 | 18–23 ms | ×1.6–2.5 | 3.5–4.0 ms | ×2.7–3.9 |
| | 30,000 | 161–166 ms | ×1.5–1.7 | 120–174 ms | ×1.7–2.0 |
| `approx_percentile` | 100 | 10–11 ms | ×1.2–1.5 | 3.0–4.1 ms | ×1.2–1.6 |
| | 30,000 | 665–780 ms | ×1.0–1.1 | 275–492 ms | ×1.0–1.2 |
| `count(DISTINCT)` | 100 | 28–29 ms | ×9.0–9.5 | 5.9–6.4 ms | ×38–49 |
| | 30,000 | 224–236 ms | ×2.9–3.4 | 128–217 ms | ×3.9–5.5 |

**So an exact p99 by plan is not quite as quick as one by customer.** Its values must be sorted into runs and moved to the coordinator, where the plain query selects in place. An exact distinct count spells out each customer's values, and hashes them again.

- Merging a customer's runs into one, and checking them on arrival, made the repeated p99 15 times the plain one (one run, on a very busy machine). They are now copied as they are.
- An encoded state depends on the order of its rows, so the views' audit took every such view for wrong, and dropped it. It now compares what the state would give.
