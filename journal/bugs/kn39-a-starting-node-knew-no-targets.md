# KN39: A node that started while a log was down told nobody

- Status: partly fixed: while no query node runs nothing is sent, so alert on that from outside
- Kind: wrong answer
- Found by: the project's manual
- Test: `TestANodeThatStartsWhileTheLogIsDownGivesNotice` in test/alerts. `TestTargetsAreToldThatNoQueryNodeRuns` is expected to fail
- Cost: query nodes' folders hold targets' secrets. A node that was away may tell a target that was removed meanwhile, and then ends that
- Upgrade: Query nodes now keep their rules' targets, with secrets, in `alert-contacts.json`. Guard their folders as you do the log nodes'.
- Format: A query node's `alert-contacts.json`, at any cluster version. It is a cache that earlier releases ignore.

## How it showed

If a query node came back from a power cut and the logs did not, no target heard that its rules were unknown.

## Cause

Rules and targets were only in the log.

## Fix

A query node keeps each rule's name, period, labels, annotations and targets in a file, with the silences. If a shard is still unread a minute after its start, it gives notice from that. For false alarms see [TEA22](tea22-a-false-unknown-after-a-cut.md).

## What is left

Only query nodes call targets. With no process running, nothing could. Nodes of other roles could give notice while they run, but that is a feature: they would need a way out to the targets. It was not tried.
