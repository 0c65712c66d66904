# An independent check of sorted blocks, views and teams

8 January 2027. Model-reviewed, by a model that wrote none of the product and judged it by its documents, binary and tests. It ran on one machine whose cores were mostly overloaded.
The clients other than `test/check` were written for this check, and are not kept. The last runs were on 9cf4d48a, and found nothing lost, doubled, brought back or wrong.

## What broke

| [Row](../../docs/promise-list.md) | What | Now |
| --- | --- | --- |
| T6 | `bit_xor` ignored weights (10efd7f5). | Fixed in b0c2a5cf |
| 172 | `send` saves a file of up to four events again, with a remark, once it is joined to another under a new path. | **Open.** The manual now states the limit |
| 162 | 100 clients sent new queries of 600,000 groups. Most got 429 at once, but 15 and 28 were refused or timed out after 10 to 20 s (c0ac5169). | **Open,** as UA2: 2 on a quieter machine, the last after 16 s |
| 161 | When that crowd began 1 s after a host's planned restart, a repeating panel got 429 in 20 of 100 tries. | **Open,** from one run. None in 198 tries when it began after 15 s |

## What held

Every line but the last was run again on 9cf4d48a, with new seeds where it has any.

| Check | Size in all |
| --- | --- |
| Random repeating and new queries, computed again at their positions: mixed types, percentiles, distinct counts, arithmetic, patterns, weights, ranges and `ORDER BY time`. Late events, deletes, repartitioning, kills, pauses, cut-off nodes and SIGTERM | 11 runs at 8,000 to 30,000 events/s. 16,300 answers, a sample of those returned |
| Among those: folders that ab18a17 had written; regrouped blocks; clustered blocks | 3, 5 and 3 runs |
| A tail beside each of them had every event once, or counted at least as many as it lacked | 22 tails |
| `test/check --also all`, seeds 132301, 140102 and 142604. The last two required clustered blocks and skipped buckets | 44,160 answers |
| Random SQL against PostgreSQL 15, f42164c and ab18a17. Seven results differ from ab18a17's, and none from the others' | 2,500 statements |
| Derived fields and weights against PostgreSQL with rows repeated; redefinitions through kills and saved slices | 2,100 statements; 5 runs |
| JSON, `_bulk`, OTLP and Loki, the last two also in protobuf, through kills and resends, with every value read back | 99,700 events |
| `send` with moved, grown, edited and half-written files, killed and racing | 48 files |
| Limited tokens and scopes on the HTTP and PostgreSQL ports, also after a restart and a restore | 693 assertions |
| Silences, pauses, templates, and failing stand-ins for Slack and PagerDuty, through kills | 2 runs |
| Three hosts restarted in turn with no failed try. In the crowd, rules, `"priority": "alert"` and writes never failed | 3 runs |
| Deletes and searches over `7`, `"7"`, `7.0` and ids in either case. These runs never got regrouped blocks | 4 runs |

The last runs left out the two open cases of rows 161 and 172: their crowd began after 15 s, and their smallest changed file had eight events.
With one event of about 140,000 hidden from it, the oracle rejected 10 of 137 answers. Four runs ended unjudged through faults in these clients, and one in little memory could not read its values back.
Two expectations were wrong and were corrected: a carriage return ends a line, and a weight of 2^53 + 1 counts in full, as the contract says, though the manual stops at 2^53.

**Not tried:** Arrow, Kafka, sign-in, TLS, S3, power loss, a lost zone, shedding of 128 panels or more, and a real whale's rate. Replacing a lookup table is not built.

## Promises

Rows 171 to 180 are new. The manual promises less than rows 44 and 172. Row 76's exception for a lone tenant grew to keys, fields and deletes, which the announced changes to the contract don't have.

## Changed tests

No test of f42164c was removed. [The tightened ones](check-after-ab18a17.md), against ab18a17's:

| Test | As strict? |
| --- | --- |
| K3's | Not the same claim: stamps now must follow a wrong majority after ten minutes. The old one was an expected failure, and no node can tell its history from a cluster that was switched off. The new one pins all that can hold. |
| Notices in `test/alerts` and the judge | Not quite. A false notice passes if it comes 2.5 s after its `now` or after a fault, and in the judge within 40 s of any fault. |
| The bar's | The same assertions, on two built states in place of each step of a repeated drop. |
| K9's | Yes. But its guard against nodes that were not starved would pass for the expected failure. |
| A lone tenant's, shippers' 409s, `checkRestored`, `test/differential`, the flow's seeds | Yes. |

Of the others, the benchmark's verdict on outages and `send`'s edited copy are stricter. The planted bug of a build that lands despite a delete became a direct test. `TestForgedLayouts`, which is new, went from 400 forgeries to 100.
The bound on a host's memory budgets rose from 60% to 85%, with the product. The rest, read as differences with renames filtered out, only add cases or follow changed calls.
