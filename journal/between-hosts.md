# Bytes, packets and beats between hosts

**Problem.** On real machines a byte costs about 6 ns of CPU, and a packet or a wake-up far more. One try at the target's rate had a third of each machine in the network.
The other aim was under 2 µs an event for ingest, blob, compactor and log nodes together. In full-size `steady` at f42164c they took 1.10, 0.60, 0.34 and 0.34.

All figures are from **one run or one pair** on a busy AMD EPYC, unless it says otherwise.

## Bytes can't fall much

`bench/standard --rate 300k` with `--hosts 6 --zones`, in bytes an event that cross hosts. Senders' own 54 come on top.

| Fresh blocks' copies | Merged blocks' | Query nodes' reads | The log | Checkpoints | All | The floor, with three copies |
| --: | --: | --: | --: | --: | --: | --: |
| 69 | 58 | 5 | 4 | 2 | 140 | 127 |

So nothing was cut here. The one large leak is a query node that is short of memory and reads blocks again: 183 more for a whale on 700 MiB.
Twelve real machines at a467f4b0 moved 195 between zones. That excess was not traced.

## What changed

| Change | Gain |
| --- | --- |
| Over TLS, a batch of frames is one write. It was one for each header and each record of 16 KiB | Not timed |
| Lingering blocks leave every 100 ms, not 50. This had [lost](wake-ups.md#what-lost) on a smaller cluster | 0.13 µs an event, scaled to `steady` from a run with its requests and 7% of its events. Acknowledgements' p99 is 45 ms later, at 295 to 340 |
| A block that has spent that wait in a queue leaves within 25 ms | Not timed. The p99 had reached 460 ms in `varied` at 85% busy |
| Retention's and compactors' records wait for the log's next burst | Log nodes' fsyncs 116 to 77 a second, and their CPU 14% less. That pair also had the delayed commits below |
| The linger probe starts over after a pause in the traffic | [Small batches](direct-decoders.md#a-second-pass) linger when they come in spells |

**The aim of 2 µs is missed.** The last two full-size runs, with that day's other work too, gave 2.39 and 2.30, against 2.38 at the start: ingest 1.18 and 1.16, blob 0.57 and 0.50, compactor 0.36, log 0.28.
Two runs in between gave 2.56 and 2.68, so the host's noise is as large as the gains.

## Where the rest is

- An ingest node: parsing 30%, zstd 20%, requests 19%, encoding 9% and the hash 7%.
- About half of a blob node is query nodes' reads, each of which opens its file.
- Go's monitor thread is 7 to 9% of blob and log nodes.
- Half of all packets are between log nodes. Their connections go one way, so TCP's acknowledgements travel alone.
- A blob node walks its whole index to rewrite segments, and copies small merged blocks out of young ones.

## What lost

- *A zstd decoder of our own* (e8dd74e2, removed by 6a231279). The least times in ns an event, the library's against ours: 183 to 158 for the generator's frames of 140 rows, 136 to 116 for 5,000, and 220 to 156 for a real compressor's. That is under 1% of the cluster, too little for 750 lines.

The others were not committed.

- *Telling followers of a commit only with the next append* failed `TestNodesRestartInQuickSuccessionWhileAnotherIsSilent`.
- *Unix sockets within a host* gained nothing.
- *Finer buffer sizes in blob nodes* saved no memory that showed. A blob node still takes about 0.95 GB in `steady`, and an ingest node 0.55.

Not built: one copy on the host of the dataset's views, which would save about 4% of the bytes.
