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

In one run of `bench/weeks --scale 0.5 --duration 40s --warmup 10s --period 20s`, on four cores with 63 million rows, 154 first showings had their newest buckets at a p99 of 330 ms, and were whole at 1.52 s. The goal for the former is 1 s. With those just after a kill of all query nodes it was **1.76 s**, and in the cold starts of [the crowd's runs](shared-scans.md#what-each-gains), **4 to 15 s**.

`test/check --also crowds` judges each instalment as the answer for its range. It caught both planted bugs: a missing first second, and a snapshot for each instalment.
