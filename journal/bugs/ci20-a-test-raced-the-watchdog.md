# CI20: A test raced the ingest node's watchdog

- Status: fixed
- Kind: test
- Found by: a model, in a run of test/alerts under the race detector on overloaded cores
- Test: `TestLateFiringsAreEndedInARealAlertmanager` in test/alerts

**How it showed.** The test kills the only query node, replays four late firings, and waits to see them in Alertmanager before it restarts the node. It never saw them all, and found them ended instead.

**Cause.** The product was right. While no query node runs, an ingest node's watchdog stands in and sends what the targets are owed. It looks every 2 s, so the state that the test waited for could be over before the test looked. A sleep of 6 s before that wait gave the same failure.

**Fix.** The test now kills the ingest node too, and starts it only once the query node is ready. Its waits and expected alerts are the same. Only the restarted query node can now end the late firings, where the watchdog could before. It passed five times with that sleep, and five times without.
