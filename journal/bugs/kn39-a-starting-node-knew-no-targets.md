# KN39: A node that started while a log was down told nobody

- Status: fixed, from cluster version 4
- Kind: wrong answer
- Found by: the project's manual
- Test: `TestANodeThatStartsWhileTheLogIsDownGivesNotice` and `TestTargetsAreToldThatNoQueryNodeRuns` in test/alerts, and those in internal/alert/watchdog_test.go
- Cost: query nodes' folders hold targets' secrets. A node that was away may tell a target that was removed meanwhile, and then ends that
- Upgrade: Query nodes now keep their rules' targets, with secrets, in `alert-contacts.json`. Guard their folders as you do the log nodes'.
- Format: A query node's `alert-contacts.json`, at any cluster version. It is a cache that earlier releases ignore. From version 4, record kind 73.

## How it showed

If a query node came back from a power cut and the logs did not, no target heard that its rules were unknown.

## Cause

Rules and targets were only in the log.

## Fix

A query node keeps each rule's name, period, labels, annotations and targets in a file, with the silences. If a shard is still unread a minute after its start, it gives notice from that. For false alarms see [TEA22](tea22-a-false-unknown-after-a-cut.md).

While no query node runs, an ingest node stands in. It evaluates nothing, records each rule as unknown, and sends what the targets are owed. So ingest nodes need a way out to the targets too.

It may only be cut off from the query nodes, and an evaluation that changes nothing leaves no trace. So it first appends a roll call, which any evaluator answers through the log. A flag was not enough for that: two ingest nodes that were both cut off set it again between each other's polls, and one raised a false alarm in a test. It is a counter.

If the rule's log is down as well, no running node knows the targets, and nothing is sent. Alert on the cluster from outside for that.
