# KN39: A node that started while a log was down told nobody

- Status: fixed, from cluster version 4. The rest is a limit ([checked by a model](../runs/review-of-the-last-changes.md#limits)). **Since then,** this counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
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

## What stays

Nothing is sent if the rule's log is down together with all seven query nodes that read the rule, or with all that the cluster has. Alert on the cluster from outside for that. There are two pairs of histories.

- *Whom to tell.* The rule notifies one address, or another. Every node that can answer for the rule is down, and the others have the same bytes in both histories. More readers would only make that set larger, and each further one holds the tenant's secrets.
- *Whether to tell.* Suppose that an ingest node kept the targets too, or that a surviving log replica were read. That node reaches no majority of the log and no query node. In one history they are down. In the other it is cut off alone, and the rule is being evaluated as usual. It sees the same in both, and can't hold a roll call without the log. So it would page in the second history too, which takes one failure where the first takes up to nine.

The seven readers face the second pair as well, and do give notice after a minute, which they may have to take back ([TEA22](tea22-a-false-unknown-after-a-cut.md)). That the line is drawn at seven is a choice.
