# The tests and arguments after 17b7f47c, model-reviewed

It covers the commits up to 60ff85f9, by a model that wrote none of them.

## Earlier tests that had become looser

| What | Now |
| --- | --- |
| Since KN37 a broken invariant is no panic, so the harness and the checker did not notice one | `FirstCrash` and the simulator look for its line in the log |
| `sendNext` filled gaps, so nobody went on at the end of a source with one | It is as before, beside `sendLowest` |
| `story.insist` got past a new refusal in every test, and `story.batches` took any delete's word for what it spares | Only `insistWithTime` does, and sparing unasked fails |
| KN19's test did not look at the gap | It does |
| The tests of TJ1 and TJ2 had another workload | They run both |
| The stamps' test lost its case without a restart | It runs on one machine, where that still holds |
| The `_bulk` for several indexes ran only at version 2 | Also at 3 |

`spoil` is stricter. `runWorlds` runs all its old seeds, and only `TestSeedsWithAReplacedHolder` needs more, 313. TA1's test passed 20 times under its old limit of 3 s, and fails without its fix under the new one.

One earlier test needs `insistWithTime`: a delete under a UUIDv7 that was under way in a backup is refused once later batches match. It is asked for the time of a first answer, which it may never have had. Row 118 promises that a repeat finishes it.

## With the fix undone

The tests of FXB5, `node add`, KN37, RE1 and K3 all fail. RE1's left out the exchange between log nodes, which `TestTenantsCannotFillASmallFollower` now covers.

## Under load

The new tests without real processes ran 20 times. Two of the blob service raced its search of 3 s, and now read again only if that has run out.

With over 20 clusters at once on four cores, most tests on real processes timed out, and that run was stopped. Its one wrong count followed a batch with an unknown outcome, which the test leaves out of its sum. They then ran 18 to 20 times, about six at once, and under the race detector, where the large `_bulk` timed out in that crowd and passed alone. The clone's test on S3 was skipped.

**`TestLogsThatAreRolledBackTogetherWait` failed 11 of 18 times** with "replay diverged from the log", though its answers were exact. It is [REV2](../bugs/rev2-an-idle-log-resumes-on-old-disks.md), whose cause was not found then.

## Arguments that don't cover their case

- **KN36** argues only from a put that the absent node may have taken, and not for blobs named after it left.
- **KN63** explains `whale`, but the `hour` run and the one with killed query nodes were not repeated.
- **NA1** holds for curl, browsers and shippers, and not for the Go client, the commands or PostgreSQL.
- **KN23, KN26, KN27** say why they wait. None is shown to be unfixable.
- **KN16's blobs:** a rewrite gives up a damaged copy's intact chunks, and fragments are not mended in pieces. Some disk had those bytes.
- **KN16's logs and NR7:** only ingest nodes are asked when a log resumes, though a query node may know better.
- **K3:** three of the four cases that are still followed are choices, and the head line names none of them.
- **KN29:** a stopped node keeps repeating queries, which may be a person's lookups.
- **KN4** assumes that a retried job writes its file anew, and leaves out that a rotated log keeps its inode.

## A second reading

Another model read the later changes to tests, and those of this review. NR7's test got its two shards back. These points stand:

- REV2's expected failure would excuse any other failure with two shards.
- Two tests of coded blobs may now read ten times, and nothing checks that the machine was starved.
- CHK1's test has a mock log, where its script paused a process.

Nobody but the model that merged it has read the change to `testEditedRule`, which had expected WP1's wrong chart.

After the log's fixes, the planted bug "go on naming a holder that has been replaced" was no longer caught. Its script had four seeds, and only some seeds reach the state. It now has those and 96 more, which catch it and pass on the real code. No other model has read that change.
