# Overload

**Problem.** One run on real machines, at about twice what its queries could take, stopped saving anything, and its logs were lost. No run of the standard
load had overloaded writes on purpose. So I did, with the whole cluster on one or two cores. That found three ways to collapse. Whether one of them is what
happened on the real machines, I can't say; the first fits best, since it needs many tenants and takes a while to build.

All figures are single runs on a shared machine, whose load was between 20 and 490 on 32 cores. "Before" is 6bfb950, and the change is 620d109 and d9e2075. No run that finished had a wrong answer or a wrong total.

## Many tenants

    go run ./bench/standard --cores 0 --gen-cores 1-2 --rate 1M --event-scale 0.03 --query-scale 0.03 --history 100k \
        --warmup 10s --duration 100s --disturb overload:30@0s+60s -- --memory 256MiB

That is 75 tenants, offering 900,000 events/s to one core. Refused batches come back as `Retry-After` says, up to 19,000 of them.

| | Events/s saved, by 10 s | Ingest's peak, of 256 MiB | |
| --- | --- | --- | --- |
| Before | Under 1,000 within 2 s of being due, from the second 10 s on | 441 | `/metrics` did not answer for a minute |
| Room to parse, short waits, spread retries, connections by the budget | 48k to 295k | 212 | Up to 350 requests a second broken by eviction |
| And newcomers wait for a connection | not known | 207 | Worse: the kernel's queue filled, and `/metrics` with it |
| And crowded replies close their connections | 92k to 230k | 211 | The kernel's queue filled in a second run |
| And batches may take only half the connections | 188k to 253k | 208 | That queue was empty whenever I looked. Mean acknowledgement 0.27 to 0.45 s |

In the last run 290 to 1,340 batches a second got 429. Other peaks were log 81, blob 113, query 240, compactor 193 and retention 40 MiB. **It was still refusing
40 s after the overload**, while the retries drained: 1,200 tiny batches a second take most of that core even without them.
A longer run of 5114902, with 800,000 offered (`--event-scale 0.01`, `overload:80`), saved 168k to 283k in each 10 s, drifting down, with ingest at 207 MiB. It was stopped
after 110 s of overload for want of disk, so its answers were not checked.

Several things were wrong together, and I did not measure them apart:

- Waiting bodies could take all memory but a share of one in 76, which is too little to parse in. So batches were admitted, queued, and then refused.
- 10,000 connections were allowed whatever the budget, and a heap past its limit has the collector run without rest.
- Every refusal said "1 s". A refusal is cheap, but not 19,000 times a second. Now each tenant's returns are booked into a queue that takes no memory.

My wrong guess was that connections only needed a lower bound. Each fix to them moved the jam, until I saw that a node can refuse only on a connection that is free.

## Senders that give up

    go run ./bench/flood --cores 0 --gen-cores 1-2 --senders 400 --timeout 1s --duration 15s -- --memory 512MiB

The queue was longer than the senders' patience, so batches were saved just after they had left: 160 receipts, and 2,692 senders gave up. Now it is 1,309 and 300.
Abandoned batches are dropped, but that alone would leave the head of the queue always about to expire. So the wait is cut from 5 s to 0.4 s, as in CoDel. It is
cut only once a tenant has lost a batch, because a bulk loader with many senders has a standing queue and comes to no harm.

## Compaction left behind

    go run ./bench/standard --cores 0 --gen-cores 1 --rate 50k --history 200k --warmup 10s --duration 240s \
        --disturb overload:12@0s+180s -- --memory 512MiB --ingest 2

With few tenants writes did not collapse. They took all they could, and the compactor got a tenth of a core. On two cores, with 1.2M events/s offered for 170 s, 420k to 850k were
saved, live blocks went from 2,800 to 13,300 over the run's thirds, and hardly a query was answered, even a minute afterwards.

Refusing by partition, as "too many parts" does elsewhere, would refuse every tenant for one's burst, since the compactor falls behind on all alike. And a dead compactor would stop
writes. So ingest rests its processors instead, which bites only on a heavy load and keeps the fair shares.

My first version collapsed by itself, to 18,000 events/s. The cores that ingest gave up went to the query nodes, and the compactor, at nice 5, stayed at 0.06 of one. Now only
merges that are on time run at nice 5. The second version halved ingest's share for each 4 s of backlog and swung between 47k and 400k; it is now 8 s.

| 600,000 offered for 180 s | Before | d9e2075, or nearly |
| --- | --- | --- |
| Saved, of what was due in the overload | 229k/s | 201k/s |
| Saved in each 10 s | 157k to 386k | 92k to 398k, and down to 42k just afterwards |
| Batches refused, or not sent | 64% | 70% |
| Mean acknowledgement, by 10 s | rose to 6.6 s | 0.5 to 2.5 s |
| Live blocks, by thirds of the run | 2,140, 4,360, 5,930 | 185, 1,280, 914 |
| Queries answered | 2%, and none in the minute after | 31% |
| Writes no longer refused after | about 30 s | about 45 s |
| Peak MiB of 512: log, blob, ingest, query, compactor, retention | 39, 295, 381, 450, 449, 29 | 45, 266, 232, 455, 468, 36 |

So an eighth of the writes bought a level number of blocks. Some of the gain in queries may be from changes to query nodes between the two commits. **Neither is back within its limits in 10 s.** Senders retry for 30 s, and
query nodes still refused most queries a minute later: their windows then hold several times the usual rows, and they and the blob nodes that feed them take over half the core.
That is also why the rate still swings.

## What did not happen

No log held an election under any of these loads, after its first.

## Huge bodies

Peak MiB of ingest / the compactor with a budget of 512, over twelve gzipped requests of each shape, up to three at once. The compactor was watched for only a second after the last.

| Body | Before | Now |
| --- | --- | --- |
| 64 MiB of `{}` | 541 / 565 | 436 / 451 |
| The same, with one late event | 592 / 797 | 395 / 478 |
| Arrow, 30M empty rows | 586 / 518 | 413 `too_large`, at 466 |
| Arrow, 240 MB of text from a dictionary | 623 / 747 | 413, at 446 |
| Arrow, 16M empty rows | 460 / 445 | 489 / 378 |
| OTLP, 2M empty records | 423 / 58 | 434 / 65 |

One number, dense fields, 8,100 sparse fields and unique strings stayed under 475 both times. Making room for the times at once and encoding them in place gained less than I
expected (522 to 549). The rest was the last request's garbage, on top of which the runtime's soft limit let 179 MB be allocated, so a huge request now collects first. The compactor
takes such a block two million rows at a time. A huge OTLP request and a huge batch are counted apart, and I did not try them together.
