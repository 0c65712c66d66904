# An independent check of the final code

8 January 2027. Model-reviewed, by a model that wrote none of the product and judged it by its documents, binary and tests. It ran on one busy machine, on tmpfs.
The clients other than `test/check` were written for this check, and are not kept. The final product code is 2f786435.

**No run found an event lost, doubled or brought back, a wrong answer, or a leak.**

## What broke

| Run | Commit | Result |
| --- | --- | --- |
| 300 processes on 6 cores, seed 172007 | 2f786435 | **Failed** `recovers` once and `valid-run` four times, as in [K9](../bugs/k9-collapse-of-a-starved-fleet.md). 22% of reads succeeded, and it reached two of five kinds of fault. All 5,805 answers were exact |
| 260 costly panels over 4 to 8 million rows | 0e9b0d11 | **[Row 162](../../docs/promise-list.md) broke,** as in [UA2](../bugs/ua2-late-refusals.md). Of 2,418 tries, 127 timed out, 17 got 429 after 5 s, and 90 were answered. Rules, alerts' queries and writes never failed |
| The same | 2f786435 | **Likewise.** Of 2,388 tries, 139 timed out, 24 got 429 after 5 s, and 67 were answered |
| `test/check`, seed 170301 | fde5ace0 | **Failed** `errors` once, and was not run again. The checker took the PostgreSQL port's `query_too_large` for a 500, from a tenant limited to 1 MiB. Another model found the fix (765755a0) too loose, and bad7d3a5 tightened it |
| Planted bugs | 9b8c53cb | **54 of 55** were caught by the right check. Wrong stamps now fail `recovers`, not `retention`. 7869e31d says so, and adds a bug that expires events early |
| 31 reproductions of earlier bugs | 0e9b0d11 | 30 held. **Q0 failed,** since its model rounds integers past int64, which the contract now forbids. A copy with exact arithmetic, on integers only, held on that seed and four more, one on 2f786435 |
| `kafka` against librdkafka 2.0.2's mock broker | 9b8c53cb | **It could not read the broker's `ApiVersions` reply,** and exited with that error. Which side is at fault was not traced |

## What held on 2f786435

| Check | Size |
| --- | --- |
| `test/check --also all`, then mixed versions (seed 172001) | 81,525 answers |
| `test/check` with views (172002) | 10,763 answers |
| Random repeating queries over 6 million events, with deletes, kills and the usual timers | 1,011 of 1,892 answers computed again |
| `test/check` with zones (172003), and with an operator's recovery (172010) | 25,333 answers |
| The three scenarios at full size | 2,388 collisions, 8,192 shards, 2,001,679 batches |
| Three zones with TLS, on blob nodes and on versitygw. Zones were killed, paused and wiped, S3 stopped, and hosts moved between two builds until `finalize` | 2 runs, 3,052 answers computed again at their positions |
| In those runs: Kafka's transactions and bad messages with killed and rival feeders, racing sources, Arrow from its JavaScript library, and sign-in with good and bad ID tokens | 225,355 Kafka events, 37,217 Arrow events read back |
| Racing replacements of lookup tables through faults, and across four restores | 7,909 answers |
| Dashboards under a limited token, also after a restore | 24 hidden, 4 shown |
| Folders of bc6673b, 8f3940e, c1f1f1e, f18f650 and ab18a17, and backups of the last four, since the first has none | Every value and key |
| `_bulk`, OTLP and Loki sent again across an upgrade from ab18a17 | 150 requests |
| Patterns, aggregates below joins and weights, against 5ef34b75 | 600 statements |
| The README's commands as an ordinary user, after `go install` in a fresh clone and from the release archive | Once each |

On 5ef34b75, seed 131901, which had failed `fresh` on an overloaded machine, passed on five quiet cores. So did `test/check` with TLS and S3 (153801).
With one event of 88,795 hidden from it, this check's oracle rejected 47 of 231 answers.

**Only 18 of the 56 planted bugs reached a verdict on 2f786435,** and 18 were caught. A first try ran nine at once on seven cores, and eight were stopped unjudged. Those of slices were not tried again.

**Not tried:** a real Kafka broker or identity provider, `go install` from a published module, power loss on real disks, and the audit's planted bugs. The second build differs from the first only in its version.

## The manual

The cut changed no row of the promise list. feb8cbd1 restored 15 limits and steps that other pages had lost. Rows T7 and 181 are new.
The manual now promises less than row 67: `concurrent_queries` counts queries with a built view apart.

## Changed tests

No test of 5ef34b75 was removed.

| Test | As strict? |
| --- | --- |
| `TestDefinitions/memory` | Not quite. The statement that must be 422 now ranks strings, so nothing there pins an ungrouped weighted median of numbers in little memory. |
| `TestARequestForSeveralIndexesIsTooLargeAsAWhole` | Not quite. Its earlier try has the new key, and no longer an earlier build's. |
| The planted bug of stamps | Yes, with the new one beside it. |
| `TestTheLogIsAskedForEarlierReceiptsUntilItHasSaidNo` | Yes. It failed from 671725ab until its batch got the tag that this build writes. |
| The new fault test of lookup tables, which first failed by killing its only ingest node | Yes. |
| `TestAHeldUpReplacementDoesNotUndoTheNext` | It fails if its hook never runs. It holds a try before its first append, and not before its first read. |

Those of dashboards' access are stricter. The rest add cases or follow changed calls and names.
