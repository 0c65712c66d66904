# Outside tests of the speed work

Two models that had written none of the code each had about half an hour, on two or three cores.

## Reads and deletes

Nine runs on three hosts, the last of 8a3345fa, were recorded and judged by a checker of the model's own. Datasets had 1 to 2,048 partitions, which changed during ingest, and up to 40 deleters at once. The 76 faults were kills, pauses, partitions and power cuts.
They had 5.9 million events, 12,881 batches, 2,588 deletes and 35,496 answers, of which about 1,300 came from shared runs. **Nothing was found** against P1 to P4, P49, P50, P120 to P124, P130, P158, P159, P164 or P171. Withholding one delete from the checker made it fail.

The first run flagged 127 answers that listed 508 of 512 shards after a shrink. The checker had required every shard that a delete had reached, where P123 covers those that may hold events. It was changed to require every shard with an acknowledged batch, and the same record passed.

With 40 deleters on 1,024 shards or more, deletes mostly got 503 at their deadline, and seldom the early 429. The slowest took 74 s with its retries.

It did not reach 8,192 partitions, five replicas, samples, rules, instalments, drops, lost disks, upgrades, or the 429 for wide queries. It ran the cold start of first alerts once, and did not confirm that the fill began.

## The fixes beside it

The other model found [GAP1](../bugs/gap1-a-removed-row-had-kept-a-rule-quiet.md), whose fix then held for a delete, a replacement, a drop and four partitions. It also reproduced ADM102's rest: just after an upgrade, 8 of 15 wide datasets took deleted samples back.

| Fix | What held |
| --- | --- |
| FLT3 | Three checked runs with 4,217 writes, 544 deletes and 49 faults resent 1.17 million deleted samples. None came back, and no new one was refused |
| WRI9 | The expiry of a whole block, in a new cluster and an upgraded one |
| CI18 | 54 forms of `label_replace` |
| LST1 | 45 forms of arrays, between the PostgreSQL port and HTTP |
| BUF1's rest | It agreed that this is no bug. A Loki push of 10 MB that was resent after its key window counted once |

It did not reach accepted losses or full disks with samples' tombstones, or rolling upgrades. Nobody tried to break the fix for MEM1.
