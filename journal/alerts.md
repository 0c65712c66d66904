# Alert rules without a coordinator

**Problem.** Hundreds of thousands of rules must each be evaluated by some node, and each change recorded once, while nodes crash, pause and are cut off. Most evaluations change nothing.
[The manual](../docs/internals/architecture.md#alerts-admission-and-rollbacks) says what was built.

## Where rules live

None of these was timed.

1. *The control log.* Every node replays all of it, so each would hold every tenant's rules, and a flapping alert would load the log that placement depends on.
2. *The catalog that query nodes follow.* Every node that reads a shard would carry its rules, though one evaluates them.
3. *A log of their own.* It would need placement, trimming and backup over again.
4. **The tenant's directory shard, as state that only the log's replicas hold.** Chosen. It has all three already, and spreads with the tenants. The price: one tenant's rules all run on one query node.

## Which evaluation counts

1. *A lease on the shard's rules.* Renewing it writes while nothing changes, and a paused holder still has to be fenced.
2. *Record every answer, and let replay compare.* That is a record for each evaluation.
3. **The evaluator compares, and appends a difference against the version that it knows.** Chosen. Replay refuses another version or a late answer, so choosing the evaluator is only a matter of saving work,
   and a rendezvous order with heartbeats will do. `pending` is recorded too, so that a successor knows of it.

`now()` was first to be the node's own. But a node whose clock is hours off finds no events in the last five minutes, and would resolve every alert on a whole, exact answer. So the clock is checked against the log's.

## A dead receiver's backlog

It has to be bounded, and three things are wanted of it: no change is lost within 24 hours, other rules go on, and nothing is hidden.

1. *Refuse new changes at the tenant's limit.* One dead receiver silences all of the tenant's rules.
2. *The rule with the most gives up its oldest, and a metric counts them.* This was built first (812984f), and broke "at least once". The receiver was not told, and could be left with an alert that never resolved.
3. **Refuse only the rules that have a backlog, at three quarters of the limit.** Chosen. Such a rule says `unknown`, which is true, reaches its live targets, and is itself a page. The price: it reports nothing
   else to those live targets meanwhile. At the default limit that takes about 700,000 undelivered changes of 270 bytes.

Two ways round the new bound had to be closed: turning known and unknown for ever, and deleting and making rules, each of which stays until it is delivered.

## Labels of deleted events

A rule grouped by `email` keeps addresses in its history, which `erase_within` did not reach. But the history is also promised "as it was sent", so as little as possible should change. None of these was timed.

1. *Erase all labels from before any delete.* A tenant that deletes one user a day would never have a history older than a few days.
2. *Apply the delete's condition to the labels.* `WHERE id = 7` says nothing about a label `email`.
3. *Run the rule again at each change's `now`, and erase the alerts that don't come back.* Up to 100 queries for each rule, and deleting a few events from a count erases a label that is no secret.
4. **Look for each label's value in the events that remain.** Chosen. A value that some event still has gives nothing away. The last hour finds most, and only the rest cost a scan of a few columns,
   once for each erasure, beside a compaction that rewrites all of them.

The evaluator learns of deletes from the audit trail in the dataset's home shard. The list of unerased deletes would not do, since a drop leaves it at once. Erasing the state is not enough, either:
the log's files have the labels of alerts that were only ever pending, so a record is appended even when no history changes.

This was first on for every rule. A model's review objected: the API promises each change "as it was sent", and whoever reconciles a history with a webhook's record would find differences that they never asked for.
It also erased computed labels after any delete. So a rule now asks for it, with `erase_labels`. The price is that a careless owner keeps up to a history's worth of deleted values.

That was reversed: a leak under default settings is worse than a history that says `[erased]`. Erasure is on unless a rule has `erase_labels: false`.

## Measurements

`go run ./bench/alerts` makes rules of the standard load's alerts, or with `--poll` asks the same queries over HTTP at the same pace. Twenty more rules run every second, each with a timed receiver and one that never answers.

**From acknowledgement to webhook,** p99 was 993, 995 and 997 ms, of about 2,550 events each, and the worst 1,013 ms. The aim was 2 s. That was a VM of 8 cores, with 75 tenants, 200,000 events/s and 7,500 rules at `1m`,
for 60 s after 130 s of warming up. With rules in groups (below), one run at 100,000 events/s on four shared cores gave 1,001 ms, and at worst 1,016.

**A rule against the same query polled.** Three clusters ran at once on the same four cores of a busy machine, each with 30 tenants, 30,000 events/s and 3,000 queries at `1m`, for 60 s after 130 s.
The figures are all of a role's CPU over the number of queries, in µs, so they include the upkeep of views. Without any queries, query nodes took about 200 of it and log nodes 800.

| Seeds 11, 12, 13 | Query nodes | Log nodes |
| --- | --- | --- |
| Polled | 2,340, 2,468, 2,712 | 1,323, 1,239, 1,233 |
| Each rule at a phase of its own, as in 812984f | 2,439, 2,758, 2,881 | 1,583, 1,536, 1,434 |
| A tenant's rules in eight groups | 1,893, 2,010, 2,153 | 1,417, 1,320, 1,176 |

| Seeds 21, 22, 23 | Query nodes | Log nodes |
| --- | --- | --- |
| Polled | 2,830, 2,368, 2,308 | 1,103, 986, 1,009 |
| **In groups, and standbys read the rules every 10 s in place of every second** | 1,913, 1,659, 1,717 | 1,067, 960, 947 |

So a rule takes 0.68 to 0.74 of a polled query's CPU on query nodes, and 0.76 to 0.80 with the log's. The poller's own CPU is not counted.

**Wrong guess.** A rule was to be much cheaper than polling, being known in advance. But [views](views.md) already recognise a query that repeats, and at first a rule cost more: HTTP saved less than
the heartbeats and the reads of the rules took. What only a rule's evaluator can do is choose when. One group for each tenant was a further 5% cheaper (741 against 784 µs, one run at `10s`), but makes bursts
eight times as long for the tenant's other queries. A group's share of the gain was not broken down. Planning is still an eighth of a query node's CPU, since each evaluation binds its statement anew.

**300,000 rules** at `1m`, of 3,000 tenants that send 30,000 events/s, ran once on three such VMs with six query nodes, for two minutes after two of warming up. None starved: 5,016 evaluations ran
each second of 5,020 due, no rule was `unknown` at the end, and the oldest evaluation was 63 s old. Only the probes' 20 a second wrote anything. From acknowledgement to webhook, p99 was 1.07 s and the worst 2.16 s.
The query nodes held 34,000 to 60,000 rules each, in 2.4 GiB at most, and took 10.5 cores. That was before groups, and was not run again.

From the set-up on, 0.04% of those evaluations failed. Smaller runs showed the same, and there every failure was of a new tenant's first rules, on a node that had yet to hear of the tenant.
The node now catches up with the control log first, and ten runs since have had no failure.

300,000 rules saturate one VM: after 11 minutes only 285,000 had been made, and that run was stopped. Collecting garbage took 36% of a query node's CPU and parsing 17%.
