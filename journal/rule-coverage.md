# A rule knows which times it has covered

Rules missed events with default settings and never said `unknown` ([PGR8](bugs/pgr8-a-window-as-long-as-every-missed-events.md), [PGR4](bugs/pgr4-a-short-outage-left-events-between-windows.md)), and the cluster's own outage resolved alerts ([USR2](bugs/usr2-the-clusters-own-outage-resolved-alerts.md)). The options below were thought through, and only the chosen ones were built.

## The reach of an answer

An event that is saved within half a window of its time is seen only if the `now()` of two evaluations are at most half a window apart.

| Option | Fault |
| --- | --- |
| Run twice as often, and no more | A timer that is a millisecond late leaves a gap, and a fault a large one |
| Widen the window after a gap | The rule's SQL would have to be rewritten, and a count over a wider window fires falsely |
| Say `unknown` for any gap | Each restart would page someone for each such rule |
| Record every evaluation in the log | One record for each rule and period, where there is now none |
| **Let `now()` advance only as far as the last answer reaches** | Chosen |

An evaluation that is late gets the reach for its `now()`. If that is over a twentieth of the window or a second ago, it also leaves out later events, and the next follows at once. A gap that is long enough for `unknown` is not evaluated, which bounds the extra queries.

Nothing new is stored for this. A new evaluator takes the latest of the rule's last record, and of when the others' coverage says that it was last due. It learns the window from its first answer, and throws that away if it leaves a gap. With no coverage at all, it evaluates the longest gap that an ingest node would not have reported. That does no harm, since a stretch without a record changed nothing the first time.

A wrong guess: the first build took the directory's list of unanswered rules for another evaluator's word. A node with an empty folder had made that list itself, and lost 7 of 70 events.

## Outages of writes

| Option | Fault |
| --- | --- |
| Go by the age of a dataset's newest event | It can't tell the cluster's outage from a sender's, which is what `absent` is for |
| Have each evaluator save a probe each second | An idle cluster never rests, and an S3 store bills for it |
| Go by ingest nodes' readiness | It takes up to 20 s to notice a store that hangs, knows no single shard, and fails on a store that still takes small blocks |
| **Ask ingest nodes how long they have run, and how each dataset's writes have fared** | Chosen |

An outage that no sender meets holds no rule, unless no ingest node ran. The last time at which one ran goes with the coverage, in heartbeats and in its file, as do datasets' stalls ([VAL3](bugs/val3-a-restart-forgot-an-outage-of-writes.md)). So a takeover or a restart of everything keeps the wait. A rule in SQL that does not read the clock waits only while the outage lasts, since its answer can't change until a sender is back.

If an outage of over half a window left a gap, the rule says `unknown` and is not evaluated for it. Events that get their time of arrival would leave that window empty.

A wrong guess: at first a failing dataset held its rules for as long again as its failures had lasted. A sender that tried every 4 s then left a hole just before its third try. One of eleven runs with all blob nodes killed resolved an alert, probably there. The hold now runs 2.5 s past the last failure before it is doubled.

This can't see:

- a fault in front of the ingest nodes, or the first 3 s of writes that hang, or the time between a sender's first and second failure;
- a dataset's failures that no query node heard of, once writes succeed again;
- the difference between ingest nodes that are down, and ones that none of a rule's query nodes can reach. The rule is `unknown` in both.

## What it costs

These are from `up` on three shared cores, with 40 alerts for each rule and `every: 1s`. The builds ran in turn, three times each, and the evaluations were counted in the last pair.

| | fe104f07 | After |
| --- | --- | --- |
| From a receipt to its page, in SQL: median, and worst | 0.49 to 0.58 s, 1.03 s | 0.49 to 0.52 s, 1.00 s |
| The same in PromQL | 0.47 to 0.56 s, 1.00 s | 15.50 to 15.55 s, 16.01 s |
| Evaluations in 20 s, with a window and a period of 2 s | 10 | 21 |
| The same with a window of 4 s | 10 | 10 |

After 20 s without ingest, log or blob nodes, rules over a window were `known` again in 13 to 21 s. The calls to ingest nodes were not measured.

Prometheus 2.42 scraped 40 targets every 15 s and ran the same file, with `rate` over 30 s and over a minute. Both had the same 60 alerts: at first, after 40 s without Shardlog's nodes, and after a restart of Prometheus. Shardlog's outage brought three `unknown` and no `resolved`. Prometheus's own restart resolved 10 alerts, which then fired again. That was one run.
