# Rules in PromQL

**Problem.** No Prometheus rule loaded. Rules in SQL already had states, targets, silences, templates and erasure, and a second evaluator would have needed all of that again.

**Decision.** A series is a row. Only two steps know the language: getting the answer, and splitting a row into labels and values. The engine is an edge, so the evaluator is handed a function. No record and no tag was added.

A row is the value and then pairs of names and texts. A table with a column for each label was the first idea. It would take series × distinct labels × 24 bytes before the limit on alerts is checked, outside any budget.

## An alert's name

Prometheus lets rules share a name, and allows any text. Alertmanagers route and inhibit by it, so it must arrive unchanged. In awesome-prometheus-alerts 102 of 1,399 rules have a name that a rule can't have, such as `MysqlTooManyConnections(>80%)`, or that another has.

| Option | Why not |
| --- | --- |
| Allow any name, with a suffix for repeats | Names are in paths, PagerDuty's keys and the audit log, and their pattern is released |
| A key in the definition | A message is a function of the recorded change. An end is sent after the definition has gone |
| The label `alertname` alone | A released rule in SQL with that label sends `exported_alertname`, and must go on doing so |
| **`alertname` and `shardlog_rule`** | Chosen. The second marks the first as meant. It also keeps two rules' equal alerts apart in an Alertmanager, where one's repeated end would otherwise close the other for two hours |

The log matches silences, so its replicas must agree during an upgrade. It uses the second name only for a record of version 4. A token that is limited to datasets could have silenced a hidden rule through a visible namesake, and is refused that.

Odd characters first just became `_`. `variants` showed that names in other scripts then all become `_`, `_2`, `_3`, and so depend on their order. They now get a checksum.

## Values that JSON lacks

`x / 0 > 1` is common, and its value is infinite. A string or `1e999` in `values` would break receivers that decode numbers. So the recorded values have strings that only templates see: such a value, and the metric's name, which eight lines of awesome-prometheus-alerts quote.

## `keep_firing_for`

At first the evaluator counted in memory, as Prometheus does, to spare two records for each flap. A takeover then counted afresh, and alerts ended late. The log now has the time ([KFF1](bugs/kff1-keep-firing-for-began-again.md)).

Erasure took "an answer since the delete" to mean that no alert rests on deleted events, which a kept alert makes false. An answer now vouches only as far back as its kept alerts were last seen, and an erasure that is due ends them.

## Wrong guesses

- PromQL's windows are open at the start and count milliseconds. So `[1m]` measured 59.999 s, and would have drawn the warning that it is shorter than `every: 1m`.
- The engine's errors quote label sets, and a rule's error is recorded where erasure does not reach. Values are blanked.

## Public rule files

| Files | Alerting rules | Applied unchanged | Refused |
| --- | --- | --- | --- |
| awesome-prometheus-alerts, 125 files | 1,399 | 1,399, in 11 s on three shared cores. None was `unknown`, and a second run changed none | |
| kube-prometheus, its `PrometheusRule` manifests | 143 | 142 | One whose template calls `query`, and 96 recording rules. Their series drew 12 warnings |

Of 31 variants of a rule file, five were refused with their cause: no-break spaces in two places, tabs, a Markdown fence and an empty file. The one that was misread is told above.
