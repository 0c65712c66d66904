# Planning again when a field's values call for it

## The problem

Three wrong answers came from facts that a plan cannot know from its text: a field is an object in some events (U3), a field mixes times with text that looks like them (BRK2), and the client sees only microseconds (U2). The right plan for the first two is slower, and few queries need it.

## Options

| Option | Why not, or why |
| --- | --- |
| Always plan for objects | Every `count(x)` and `IS NULL` would leave its kernel, and every plan would gain a filter. Not built. |
| Ask for the known fields first, as qualified names do | A round trip to every shard before each query. Not built. |
| Wrap each read of the field in a check | Collations, long integers and the kernels all look at whether an argument is a bare field. Not built. |
| Plan without, and start again if the reply shows the need | Chosen. The reply already lists each named field's types, from the very snapshots that were scanned. |

Only the chosen one was timed. The choice rests on ordinary queries keeping the same plans.

## How it works

`sql.Options` travel among the resolved names, so every node plans alike, and kept plans are keyed by them. The coordinator keeps hints of which fields have needed one, so only a node's first query on such a field scans twice.

The warning for an object is a term of its own in the filter, which is always true. It follows the order of evaluation, so `typeof(error) = 'string' AND …` or a `CASE` avoids it. A block without members under that name decides the term by its header.

Lookalikes are not hinted, because the answer would then depend on what a node had been asked before. Where every ordered value reaches the answer, the rows themselves are checked, which leaves `ORDER BY t, service` as it was. Otherwise a probe in the filter sees each selected event, and only for a field that has held strings. So `max(duration_ms)` has none.

A later sort key under a `LIMIT` at first went only by the returned rows. That was wrong: a page was then no part of the order without the `LIMIT`, so paging could repeat one row and miss another. A plain probe won't do, since a first key of `time` lets the scan skip blocks, and the result would depend on how events are stored. Never skipping would slow each `ORDER BY time DESC, id`. But a value that does not begin like a time or an array has the same place in both orders. So the statement starts again with `TieOption`, which probes every selected event, only if a returned row has such a beginning. A key that the answer does not show has a second kind of probe for that, which sees at least the returned rows.

## What it costs

These are milliseconds over 400,000 events, without cached results: the least and the greatest median of three runs, taken in turn with c1638c7. The four cores were on a busy machine, so only the large differences mean anything. `error` is text in a tenth of the events, and an object in a hundredth.

| Query | c1638c7 | At first | Now |
| --- | --- | --- | --- |
| `count(ms), max(ms)` by service, sorted (the same plan) | 1.4 to 3.5 | 1.3 to 5.7 | 3.1 to 7.4 |
| `count(*)` by service, `ORDER BY service LIMIT 10` | 0.8 to 3.2 | 1.4 to 6.4 | 2.5 to 4.5 |
| `max(id)` of unique strings | 34 to 69 | 60 to 158 | 104 to 127 |
| `count(error)` | 0.5 to 1.8, and wrong | 30 to 90 | 8 to 10 |
| `error = 'e1'` | 0.5 to 1.3, with no warning | 21 to 71 | 5 to 7 |

The last two gained from testing the members' presence by column, in place of `typeof` for each row. A shortcut that passes strings by their first bytes gained nothing that these runs could show, and `max` of a string field still took about twice as long as before. A profile showed why for ids: they are stored packed, and the probe spelled each one out, with an allocation, just as `max` does. That was 31% of the processor's time. Now a packed column is decided by its first string. Other strings are still read once more.

## Two builds at once

The dialect is part of every plan's fingerprint, and a reply with another fingerprint is dropped. So an answer is wholly that of its coordinator's build. Deletes are stored in dialect 5 until `finalize`, and refused if dialect 6 would read them otherwise.

## What went wrong on the way

- The probe for lookalikes counted as a plain read of its field, so `max(try(error))` warned of objects.
- The check of a delete still met the limit on `||`. Adding a warning copied the function, and the exact one was chosen by its address. A stored guard with that fault would have made blocks unreadable, so a guard now passes on no warning at all.
- Rewriting `count(k) OVER (PARTITION BY k)` by the node's address changed the partition too. The generated comparison with PostgreSQL caught it.
