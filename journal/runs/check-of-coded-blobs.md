# An independent check of coded blobs, counted results and the resolver

8 January 2027. Model-reviewed, by a model that wrote none of the product. It ran on one busy machine, on tmpfs or on ext4 images there.
The clients other than `test/check` were written for this check, and are not kept. The final product code is a123429c: 781d74a3 and 79a474df differ from it only in documents.

**No run lost, doubled or brought back an event, or leaked one. No fault caused a wrong answer.**

## What broke

| Run | Commit | Result |
| --- | --- | --- |
| 3,000 random statements with clashing names, against PostgreSQL 15 | a8d38bdd | **Two forms of `ROLLUP` gave other rows, with no warning** ([NM6](../bugs/nm6-keys-of-grouping-sets.md)). 51ff0180 refuses them, and with them a few statements that had been right |
| 260 new panels with distinct counts over 8 million rows, on 5 cores (seed 190501) | e091b48f | **[Row 162](../../docs/promise-list.md) broke,** as in [UA2](../bugs/ua2-late-refusals.md). Of 2,019 tries, 127 timed out, 112 got 429 after 5 s, and 8 were answered. Two tries of older panels timed out too. The rule and alerts' queries never failed |
| The same (190502) | 79a474df | **Likewise.** Of 2,263 tries, 143 timed out, 92 got 429 after 5 s, and 109 were answered. Six tries of older panels timed out. The client also failed the run for one `query_too_large` at 30 s, which [passes](../../docs/internals/queries.md#past-one-nodes-memory) may give. All 2,164 answers of both runs were right |

## What held on the final code

| Check | Commit | Size |
| --- | --- | --- |
| `test/check --seed 190601 --also all --rate 1000 --ease 2 --doom log-majority-silent-or-lost` | 781d74a3 | 24,319 answers, 10 backups restored |
| `--seed 190602 --also all --rate 1000`, with seven blob nodes and ten kinds of fault | 79a474df | 21,241 answers, 50,048 copies coded, 10 backups restored |
| `--seed 190603`, with ten blob nodes, the four faults of zones, and mixed versions | 79a474df | 6,926 answers, 870 reads rebuilt from fragments |
| 300 processes on 17 cores: `--seed 190701 --nodes 9,9,60,150,40,32 --shards 64 --rate 1500 --duration 0s --faults kill,pause,empty-disk,old-disk,kill-all` | 79a474df | 7,907 answers. **It had 90 s of load, not 30 minutes, and no `--alike`,** so it doesn't close [K9](../bugs/k9-collapse-of-a-starved-fleet.md) |
| The three scenarios at full size | 79a474df | 4,015 collisions, 8,192 shards, 2,001,747 batches. The takeover restarted once, as the test allows, and replayed only 584,332 records |
| Coded blobs on ten hosts in zones (190304) | a123429c | 963 answers, 7 power cuts |
| Random repeating extremes, distinct counts and percentiles over 1.7 million events, with 86 deletes, kills and a pause (190402) | a123429c | 3,493 answers, 735 slices repaired. 130 answers with estimates equalled a plain scan's |
| Folders of bc6673b, 8f3940e, c1f1f1e, f18f650 and ab18a17, and backups of the last four, since the first has none | a123429c | Every value and key of 42,000 events each, and a delete |
| The README's commands and an alert, as an ordinary user, after `go install` in a fresh clone and from the release archive | a123429c | Once each |
| Statements with clashing names, against a8d38bdd, and three in four against PostgreSQL | 781d74a3 | 2,000. Only NM6's refusals differ from a8d38bdd |

The runs on coded blobs wiped a zone, put old disks back, flipped bits, took most hosts away, drained and removed hosts, and restored a backup that was made while a zone's blob nodes were away. Nearly every fault was followed by a read of all events through empty caches.
A power cut dropped every blob node's unsynced writes. A marked value was found in a fragment and deleted while its node was away, and was gone within 2 s of the node's return.
Three earlier runs held too (190301 and 190302 on 115761f1, and 190303 on 461a5fdb). They had 26 power cuts, turned coding on and off, and went from 6+3 to 4+2 and from 4+2 to copies.
With one event of 62,790 hidden from it, this check's oracle rejected 28 of 314 answers.

Of 12,000 statements on 461a5fdb, two more differ from PostgreSQL 15, as they did on a8d38bdd. Both roll up by an uncorrelated subquery, and PostgreSQL then ignores that key in `DISTINCT` or `ORDER BY`. Shardlog's rows look like the right ones. That was not traced.

**Not run:** coding at its usual age and size, or with TLS; the loss of any two or three hosts of different zones; power cuts of log nodes' disks; row 163; the reproductions of earlier bugs; Kafka, S3 and sign-in; the audit's planted bugs; `go install` from a published module.

## Planted bugs

All 56 reached a verdict: 37 on a8d38bdd, 8 on 461a5fdb and 11 on e091b48f, so none on the final code. **55 were caught.**
"A shipper's resend gets another key" was planted in the SHA-256 key, which new clusters no longer make. It is now in the BLAKE3 key, and was caught on 461a5fdb.

Six first tries were stopped unjudged, since I had put too many clusters on five cores. Three light ones fit, or two of views, or one of slices. Once starved, three light clusters of a8d38bdd stayed so for minutes.

## Changed tests

| Test | As strict? |
| --- | --- |
| `TestSubtractAgreesWithRescan`, `TestTheAuditFindsPlantedBugs` and the counted sketch's | Yes, with more cases. One of the sketch's sizes follows its new threshold. |
| Those of `blobserver`, of views' worth, of batched tokens and of plan fragments | Yes. They follow changed calls and names. |
| K9's, which this check changed, and no other model has reviewed | Its load and limits are the same. Its guard now also runs as an ordinary test, which failed when the bound was raised a hundredfold. |

The checker and the harness now print a data race's report whole.
