# The whole `fleet` under load

**The question.** Does `fleet`, with 3,000 tenants on 512 processes and 26 cores, save its load from a cold start? It has only run idle, or in halves. It needs 32 quiet cores, which the development machine could not give.

**The answer is no.** It saves about a fifth of its load. Two fifths of the load, on the same 512 processes, are all saved and nearly within the limits.

10 January 2027, e57982c5, on a quiet virtual machine with 32 cores of an AMD EPYC without AVX-512, and 62 GB. Each column is one run. Six generators shared six cores, since a process could open only 20,000 files.

```sh
taskset -c 0-25 shardlog up --dir DIR --listen 127.0.0.1:0 --shards 16384 --log 16 --blob 64 --ingest 64 --query 320 --compactor 32 --retention 16
taskset -c 26-31 standard --cluster DIR/cluster.json --rate 40M --event-scale 0.005 --query-scale 0.05 --history 1M --seed 9103 \
  --warmup 60s --duration 120s --check-for 2s --generators 6 --slice $I --start-at $UNIX_TIME    # or --rate 16M --duration 60s
```

| | The whole | Two fifths |
| --- | --: | --: |
| Tenants | 3,000 | 1,200 |
| Serving after | 25 s | 16 s |
| Batches a second: planned, and saved | 56,400, **12,000** | 22,600, all |
| Requests answered | **18%** | 100% |
| Alerts answered, and their p99 | 99.5%, **4.1 s** | 100%, **156 ms** |
| Panels' p99 | **Refused** | **400 ms** |
| Acknowledgements' p99 | **Refused** | **590 ms** |
| The cluster's cores that were busy | All 26 | 21 |
| The write path, for each saved batch | 1,835 µs | **755 µs** |
| Positions and answers' rows that were checked | 65,774 and 4,069 | 18,359 and 3,525 |

Nothing was wrong, lost or doubled, and every tenant's total was right.

The whole saved half as many batches as two fifths did, so it does not level off. Its generators were 93% busy and lagged by 1.5 s at p99, and the machine's available memory fell to 1 GB. Both will have made it worse.
The bar for a batch is 300 µs. At 755, the whole's write path alone would take 43 cores, though a batch's cost falls as more of them share a tick.
