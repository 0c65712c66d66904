# The write path at full size: late acknowledgements, and copies of dying blocks

**Problem.** At 40M events/s on 64 hosts, 8d5259aa's acknowledgements had a p99 of 540 ms, where the limit is 500. Its ingest nodes took 1.60 µs an event and its blob nodes 0.69. Disks were written 230 bytes an event, and need 164.

The aim in `steady` was 1.05 µs for ingest nodes and 0.35 for blob nodes, or 0.75 and 0.66 of fe104f07's. **It is missed: they take 0.86 and 0.93 of it.**

Figures at full size are from that one run. The others are from four cores of a busy AMD EPYC virtual machine. A *pair* is two clusters at once on those cores, each under `bench/standard --rate 300k --query-scale 0.01` for 30 s, with three copies on ext4. A role that had not changed differed by up to 3% within most pairs, and compactors by more.

## Result

Three pairs after 45 s of warm-up. The new build also has that day's other work. No answer was wrong.

| | fe104f07 | New |
| --- | --- | --- |
| Ingest, µs an event | 1.66, 1.71, 1.49 | 1.43, 1.46, 1.30 |
| Blob | 0.56, 0.58, 0.45 | 0.53, 0.52, 0.43 |
| Acknowledgement p99, ms | 485, 475, 380 | 415, 430, 365 |

The fixes since fe104f07 had not made ingest dearer: 8d5259aa took 1.74 and fe104f07 1.80, in one run each at 400,000 events/s.

## Acknowledgements

**Skipped ticks made the tail.** Nine hosts, most of them short of processors, had two thirds of the batches that took over 512 ms, and also most of the 300 or so skipped ticks. A save of 280 ms is late for an eighth of its batches. The skip that followed was late for nearly all, and its double load often caused the next skip.
It saves only the cost of blocks, so now only groups under 64 KiB count towards it.

**One tick for 64 hosts was a rush.** By Little's law a block spent 66 ms in its put and 62 in its record, on hosts that were 56% busy, where a round trip took 5. Each had 85 ms of parsing and 5 MB to send at the same moment.
So from 16 ingest nodes on, large groups leave in five phases. They go by tenant, and not by node, since that splits each node's burst too, and a sender that goes round several nodes still meets one tick.
Small clusters keep one tick, since more wake-ups [cost them 0.13 µs](between-hosts.md#what-changed). By arithmetic, phases give log nodes 40% more frames at full size.

Four cores can show neither effect. Tests on a simulated clock show only that the rules work. A shorter tick was not tried, since it makes a quarter more blocks for 50 ms.

## Copies of dying blocks

Blob nodes moved 51 bytes an event from one segment to another, which was 14% of their CPU. Their disks had under a fifth free, 10 to 25 GB. That had them copy every half-dead segment once dead bytes were a sixteenth of the free space. But a busy node always has half a minute of dead bytes, in segments that are about to empty.
Now they must be a quarter of it. With one copy, 400,000 events/s and 5 GB free of 40, moved bytes fell from 9.3 an event to 0.7, and the node from 0.31 µs to 0.26, in one pair. The price was 0.4 GB more on its disk.

I first blamed small merged blocks that share segments with fresh ones, and planned a hint of lifetime in each put. They are too few to matter.

## CPU

| Change | Gain |
| --- | --- |
| Huge pages for an ingest node's heap, with a budget of 1 GiB or more | 1.67 to 1.55, and 1.73 to 1.59 |
| The door takes a batch of any size, if the kernel has all of it. Not over TLS, nor from a proxy | 1.55 to 1.45, while the other roles fell by up to 3% |
| Huge pages for the program | Ingest 1%, and blob and log nodes 3 to 5%, in two pairs. Nothing if the linker wrote the file |
| The last zstd decoder is used next, and not each in turn | About 1%, which is within the noise. Taken back, since a pooled decoder has a channel, which can't pass between two tests in virtual time |
| Files are opened without being offered to the poller | Four system calls fewer for each read from disk. Not timed |

Huge pages had [lost](flow-cost.md) for query nodes, whose heaps grow, and had [gained little](wake-ups.md#what-lost) for ingest on another machine. So the gain may depend on the host. They also gave a compactor 9% in two pairs, but its heap comes and goes, so it was left alone.

**A trap for measurements.** On this kernel a program that the linker wrote is mapped in huge pages, and a copy of it is not. My first pair showed a gain of 6% in log nodes that I had not touched.

## What lost

- *One buffer for the text of all bodies* (c89dbf13, since removed): 1.29 against 1.31, and 1.22 against 1.22.
- *Smaller fresh blocks by the forms that exist.* At full size a byte of a fresh block costs about 25 ns in all. In `BenchmarkShared`, patches on all columns saved 1.4 of 35.6 bytes, Huffman codes for strings' tails 1.5, and for presence 3.5. The first's time was lost in the noise, the second took 40 to 90 ns and the third over 200, before any reader's share. None was committed.

## What is left

| At full size, each second | |
| --- | --: |
| Fresh blocks | 14,900 |
| Calls of puts, each with about one fsync | 15,800 |
| Reads by query nodes; by compactors | 25,100; 800 |
| Claims; deletes | 4,200; 2,600 |
| Listings, surveys and comparisons | 2,200 |

Blocks cross between zones exactly twice, which is the least for three copies. Three copies already share a call on average. Claims, deletes and listings go to every node, so they grow with the square of the hosts. By arithmetic they now cost 0.05 µs.

An ingest node's profile, in ns an event at 400,000 events/s, before the door's change: parsing 470, zstd 300, encoding 150, BLAKE3 105, and 550 around them. No step that is left would gain 3%.
A blob node's 510: the disk 110, sockets 140, the runtime's monitor and scheduler 85, checksums 40, reading files 35. Its cache of fresh blocks holds about 5 s at full size, so compactors read even the small ones from disk, for 4% of its CPU.
