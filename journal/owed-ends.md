# An alert's end stays owed

## The problem

An Alertmanager believes the last call to reach it. A `firing` from a paused node, or one that a proxy held, can arrive after its `resolved`, and then fires for two hours ([RP1](bugs/rp1-a-late-firing-outlives-its-end.md)).
Three fixes each narrowed that, and each left a case in which nobody had the alert's labels any more. Repeats of an end also lacked its start, so Alertmanager 0.25 reported alerts that had lasted no time.

## Options

| | What it leaves open | |
| --- | --- | --- |
| Repeat ends from the history and from memory | A deleted rule after a restart; about 1,800 later ends; erased labels | Built: ab18a17 |
| Also list the Alertmanager's alerts, and end the strays | The same, behind a proxy that refuses `GET`. 435 lines, much of it to bound what a receiver may list | Built: ab18a17 |
| A short `endsAt` | Every outage of this cluster sends a false `resolved` | Not built |
| **Keep each end in the log until every `firing` has lapsed** | Only what no sender can close | Chosen |

## Why it holds

A `firing` rests on a reading of the log, at time r, in which its target had not taken the end. Its `endsAt` is r + 2 h. The end is taken at some t after r, and is repeated until t + 2 h 10 min.
So whenever the call arrives it has lapsed, or a repeat follows. The ten minutes are for the receiver's clock.

Both dates matter. In an exhaustive model of one paused sender, dating `endsAt` when the call is made failed 600 of 4,165 timings, and dating it at the reading none.

The model had one sender, and so missed a case. A node used to send an Alertmanager again the changes that another node had delivered. That is a `firing` from a reading *after* t, which can outlast the repeats.
It now skips those changes, and repeats the present state at once.

## What is stored

One list for each rule, with each alert's latest end. An alert that flaps takes one entry, not one a flap. A list for each target would be simpler, but a backlog within the quota could then grow 16-fold when it is delivered.
Ends are made when a target takes them, so rules with only webhooks keep none. They are read in pages of 1,000, apart from the rule, which is read far more often.

## Costs

An end's labels stay for 2 h 10 min, even past a shorter `erase_within`. The two promises can't both hold: with `POST` alone, the only way to end an alert is to send all of its labels, and the Alertmanager has them anyway.
Alerts lapse if their log is unreadable for two hours, where they used to be renewed from memory.

## What cannot be done

Prevent the wrong state between a late call and the next repeat, 15 s at most. The receiver has nothing to order calls by. A `firing` that arrives a minute late has the same bytes as one that is still true, and must fire in that case.
