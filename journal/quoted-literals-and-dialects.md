# Quoted literals, and deletes that keep their meaning

## The problem

Grafana writes `status IN ('503')`. A quoted literal was a string, so that counted nothing, and the warning went to a notice that Grafana ignores. Mending it
changes what stored deletes match, since they are text: `user_id IS DISTINCT FROM '7'` had erased every event with a numeric id, and under the new rule some
would come back; `uid <> '7'` had erased none of them, and would now erase nearly all. Separately, a pattern that met the limit on work counted as NULL, so a
delete of 500 addresses kept the long bodies that matched, and its negation erased long ones that it should have kept.

## A literal whose type depends on the event

| Option | Why not |
| --- | --- |
| Type it while planning, from the dataset's known fields | Wrong for fields of several types, and a stored delete would depend on what was known at the time. |
| A constant that carries its other readings, under the ordinary `OpEq` | Every kernel, filter and index that looks for "field = constant" would be silently wrong until it was taught. |
| Rewrite to `CASE typeof(x) …` | Repeats the operand four times, so nested `nullif`s grow as 5^n, and loses the kernels. |
| **An operator of its own, `OpByType`** | Chosen. Code that doesn't know it falls back on `Eval`, which is right. The scan asks for the plain comparison once for each block in which the field has one type, and so keeps its kernels, header checks and string filters. A literal that reads only as a string, such as `'cart'`, makes the same plan as before. |

Whether `/` truncates is decided on the parse tree, since `60` and `60.0` are one constant afterwards.

Two RFC 3339 strings compare as strings by contract, which is right when they are written alike and wrong across offsets. Warning of every such comparison
would train people to ignore it, so the answer warns only when a row's result differs from that of the times.

## Old deletes

Freezing a copy of the package (3,000 lines) is the safest, but each dialect would add another, and the scan's kernels would not know its expressions. Instead
the builder has a flag, and a table of about 1,300 conditions over 16 events, written by bc6673b, fails when anyone forgets it. Most lines compare an
expression's text with the values that bc6673b gave, so they pin values and not only truth.

The check of cost was first part of parsing. That was a mistake: a later version with another estimate would have refused a stored delete, and with it the
blocks below. Only new deletes are checked.

## Patterns at a known cost

A delete may not give up, so its cost must be bounded when it is accepted. Go's `regexp` can take a step for every instruction at every byte. Refusing
large patterns would be safe, but erasing a list of addresses is what deletes are for. Lists of 500, over 30 KB of log text that does not match, one run of
`BenchmarkListsOfAddresses` on a busy machine:

| List | `regexp` | DFA built in advance: time to build | Bit-parallel NFA: time to build | NFA |
| --- | --- | --- | --- | --- |
| random IPv4, dots not escaped | 0.12 MB/s | over 65,535 states | 4 ms | 1.8 MB/s |
| random IPv4, escaped | 0.13 MB/s | 95 ms | 3 ms | 2.3 MB/s |
| random e-mail addresses | 0.10 MB/s | 930 ms, 3 MB | 8 ms | 1.0 MB/s |
| `user123@example.com` | 4.3 MB/s | 18 ms | 6 ms | 2.7 MB/s |
| one subnet | 259 MB/s | 4 ms | 4 ms | 8 MB/s |

I expected the DFA to win, since a list of literals has a small one. But people don't escape the dots, and then it is huge or does not fit, and every node
builds it again for every delete. It is in commit 9a133eb, and the next one removes it. The NFA is slower on a text, but always exists, and its worst case is a number that `Cost` returns.
Where `regexp` wins it does so by searching for a common prefix, so the NFA now runs only if the text has that prefix. Queries use it too for large patterns,
and so answer over long values where they were refused.

## The dialects, up to 4

| Dialect | Of | Meaning |
| --- | --- | --- |
| 0 | records that name none | A quoted literal beside a field is only a string. `/` never truncates. `.` stops at a newline. A field is never a time. A value past a limit counts as NULL. No type is worked out: `round` takes every half away from zero, a date is only a time, and a time cast to text is in RFC 3339. |
| 1 | version 0.1.0 | Nothing is refused for differing. A string cast to `date` is first moved to UTC. A literal with a point is a float64. A quoted literal in `coalesce` beside a field is a string. `ILIKE` takes `ı` for `i`. `'5:30.5'` is in hours. |
| 2 | builds just after 0.1.0 | Arithmetic rounds to float64 where digits are lost. An integer is not rounded where it meets a `double precision`, unless one of the two is a constant past 2^53 and they are compared. |
| 3 | builds up to ab18a17 | A `numeric` is a float64, and is computed again with all digits where that may decide. A quotient of integers is not rounded. Literals and integer arithmetic round to float64 past int64. |
| 4 | later builds | [The manual](../docs/reference/sql.md). |
