# Erasure coding

**Problem.** At the target's size, two weeks of events in three copies take 3 to 4 PB, nearly all of it in blocks that are seldom read. Reed-Solomon 6+3 or 4+2 takes half of that.

## Options

These were cold by argument, unless a figure is given.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who codes? | Blob nodes, by the age in a blob's name. Logs, compactors, backups and collection know nothing of it | The compactor, which would spare writing three copies first. But it can't know that a block will last, recent blocks would lose the copy on their reader's host, and a put would wait for nine disks |
| Where is the layout recorded? | In each fragment's name: scheme, size, the writer's sum and the index. A fragment is otherwise an object like any other, so scrubbing, erasing and draining needed next to nothing | In the log: every conversion a record, and the blob service would depend on it. In a small replicated object: a second thing to repair |
| How is an object cut? | Into runs, so that a column is mostly in one fragment. A reader learns the size from its first call | Cells dealt out in turn need no size, but a column of 500 KB would be on every node |
| Which nodes? | The group's three homes and the next best, so the node that a reader asks first can always answer, and "not found" keeps its proof | Nodes chosen apart from the homes: one more round trip for each cold block |
| Which fragment on which? | A matching by hashes. A thirteenth host moves 15% of the fragments of 6+3, twice its share | In order of rank, where one new node shifts half of a stripe. Any fragment anywhere moves least, but two nodes can then each drop one on the other's word |
| Who repairs? | For each object, a holder picked by its sum reads it once and pushes what is missing | Pulling, as for copies: a new disk would read six times its size through one network card |
| What is coded? | Single blobs of 512 KiB or more | Whole groups of blocks make fewer fragments, but one erased block would mean coding its group again |
| What does the switch undo? | Nothing. Off only stops new work | Going back to copies: while hosts restart one by one, some would code what others undo |

Coding, repair, moving, a change of scheme and the way back to copies are one job, whose rule for dropping is in `blobserver/converge.go`. A rebuilt object must have its writer's sum before any fragment is made of it.

**The cluster version.** Fragments are part of version 2. ab18a17 can neither run beside this build nor open its folders, and that step has no `finalize`, so there is nothing to gate. A new scheme would need one.

## What it gains and costs

All of this is from three cores of a very busy virtual machine, with data in memory and calls over loopback.

**Disk.** `bench/standard --rate 100k --history 100k --dense 2m --warmup 5s --duration 20s --query-scale 0.2 -- --blob 10` saved 15 to 19 million events. The blob nodes' folders were measured after about two minutes of rest,
and again after a restart with their clocks two hours ahead. The goal was 0.4 of ab18a17's.

| Bytes an event | Seed 451 | 452 | 453 |
| --- | --: | --: | --: |
| ab18a17 | 84.0 | 83.9 | 86.2 |
| Three copies | 64.1 | 67.1 | 65.9 |
| 6+3 | 34.2 | 32.6 | 32.1 |
| Against ab18a17 | **0.41** | 0.39 | 0.37 |

The first was read 50 s after that restart, with 2 bytes not yet reclaimed, and the others after 340 s.

**CPU.** `go run ./bench/blobbench -parts coding` has 200 objects of 4 MiB on ten nodes. The client and all nodes are counted, with their idle work. Each cell has five runs, in order.

| | Copies | 6+3 | 6+3, three nodes silent |
| --- | --- | --- | --- |
| An object's first 64 KiB, µs | 603, 551, 539, 431, 1,117 | 953, 999, 737, 2,348, 1,839 | 1,856, 2,513, 1,263, 2,381, 1,848 |
| A later 64 KiB, µs | 586, 422, 395, 377, 917 | 526, 555, 419, 1,180, 738 | 1,099, 1,152, 842, 1,565, 1,260 |
| The whole, ms | 8.8, 6.7, 7.0, 6.5, 11 | 15, 16, 13, 19, 20 | 17, 18, 15, 19, 23 |
| Its wait's p99, ms | 49, 7, 6, 8, 14 | **37, 47, 43, 35, 41** | 34, 47, 42, 31, 50 |

Conversion took **79**, 7.1, 5.9, 10.3 and 10.4 ns for each byte, which at the median is 0.2 µs an event. The first figure did not come again, and has no proved cause. Rebuilding three nodes took 4.3 to 11 ns.
The code itself takes 0.3 ns (`BenchmarkEncode`). A profile was led by the kernel's switching of threads, then checksums and sockets. Neither that nor the slowest whole reads was worked on.

**Many nodes,** in one process, one run each. Of 80, each idled at 6 ms a second with fragments, against 3 without, since a node then compares with all others. All 79 took part in refilling a wiped one. Of ten, nine rebuilt 2,923 to 3,079 fragments each.

**Not measured: real networks.** Long scans and searches for deletes are dealt to hosts that have a copy. A coded block has none, so its bytes cross the network, at 5.7 ns each where that is tunnelled, and mostly between zones.
A cluster that scans its history more than it lacks disk should turn coding off before that history is an hour old.

## Checks

It became the default in 56c76720, after `test/check` and an independent, model-written check had passed. Six runs of `test/check` (seeds 4501 to 4506, on 7 and 10 blob nodes) compared 83,832 answers, and none failed.
Two had every usual fault, and three had backups restored. The nodes counted 291,214 copies replaced, 1,976 fragments written to finish a conversion that was broken off, 3,795 found damaged, 8,339 rebuilt, 19,476 moved, and 47,683 degraded reads.
In one, service stalled for 36 and 27 s, both times while a benchmark was filling a second cluster on the same cores.

- The checker's power cut is a kill. The tests of `blobserver` drop unsynced writes too.
- Its lost hosts are all of one zone, since young blobs have only three copies. `TestCodedBlobsOutliveThreeHosts` has no zones.
- Of nine planted bugs, the tests caught seven. They missed a fragment that arrives after its delete, and the check of a rebuilt object's sum. Both are now forced.

## Known gaps

- There is no way back to copies, short of draining to five hosts.
- A node indexes three times as many entries, and starts that much more slowly, by arithmetic. Coding stops once the index has a third of its memory.

[KN48](bugs/kn48-repair-behind-a-move.md) closed three more.
