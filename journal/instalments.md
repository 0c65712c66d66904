# Instalments

**Problem.** A panel that summaries can't serve showed nothing until its whole window had been scanned.

| Design | |
| --- | --- |
| Send a view's panes as its build makes them | Steps follow the log, so the parts would be of different snapshots |
| The coordinator lists the blocks, and merges ranges of time as nodes scan them | It reads each row once. But it leaves the usual path, with its caches, top Ns and passes, and `HAVING` or `LIMIT` needs the whole of a range anyway |
| **The same statement over growing ranges, on held snapshots** | Chosen. Each instalment is an ordinary query, so it is as exact as any, and a client only replaces what it shows |

Only the last was built.

- **Cost.** Ranges grow eightfold from about 2 million rows, and none has over a quarter of all. So they add at most a third to the scan, less what the cache of blocks' results saves. The panel's view is built afterwards, which reads the rows once more.
- **One snapshot.** Nodes hold their snapshots as for a join. Safety does not rest on that: the coordinator compares each part's positions with the first's, and ends with `unavailable` if they differ.
- **Not the whole.** An instalment is wrapped in another object, so a client that ignores the wrapping finds no `rows`.
- **Upgrades.** The requests have a method of their own. A node of the last release lacks it, and the answer then comes whole.
- **A crowd gets none.** Hundreds of scans would cost far more than [their shared build](shared-scans.md), and a build's first panes are not of the final snapshot.

One run each of `bench/weeks --scale 0.5 --duration 40s --warmup 10s --period 20s`, with one seed, on four cores of a busy machine, over 63 million rows:

| 154 first showings | Before (bcee98ef) | With instalments and shared scans (5157815d) |
| --- | --: | --: |
| Newest buckets, p99. The goal is 1 s | 1.02 s | 0.33 s |
| Whole, p99 | 1.02 s | **1.52 s** |
| Whole within 250 ms | 92% | **81%** |
| Newest buckets, p99, with the 62 around a kill of all query nodes | 29 s | **1.76 s** |

The round that sizes the scan is the likely cause of the third row. In the cold starts of [the crowd's runs](shared-scans.md#what-each-gains), newest buckets took **4 to 15 s** at p99.

`test/check --also crowds` judges each instalment as the answer for its range. It caught both planted bugs: a missing first second, and a snapshot for each instalment.
