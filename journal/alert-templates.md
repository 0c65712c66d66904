# Templates in rules

303 of the 1,399 descriptions in awesome-prometheus-alerts use more than our three placeholders, and we sent them with their braces ([RUL2](bugs/rul2-templates-were-sent-unexpanded.md)). They are now expanded by Prometheus's own package, at v0.315.1, the last that builds with Go 1.26.0.

That package imports PromQL, and through it some of Kubernetes's client. Three runs of `shardlog version` each, on one machine:

| | Before | After |
| --- | --: | --: |
| Binary, MB | 81.8 | 89.0 |
| Peak memory at start, MB | 62.9 to 63.5 | 67.2 to 68.2 |
| Allocated by `init`, MB | 3.4 | 3.9 |

Copying its functions would have saved that, but PromQL is to come anyway.

## Why a template is rewritten first

The package can't be used as it is, for three reasons.

- **What worked must give the same text.** Go reads `$labels.http.route` as a field of a field, and prints 1234567 as `1.234567e+06`. Giving `$value` a type that prints well fails, since `humanize` takes only plain numbers. So the parse tree is rewritten to look such names up, and each action's result is printed by a function that knows the values' digits. Replacing `{{ $value }}` in the text would be wrong inside `range $name, $value := …`.
- **A value may be missing.** It is NaN to functions. A test showed that Go's `gt` is true of NaN, so an action or a condition that mentions a missing value is skipped.
- **Prometheus trusts its rule files, and we have tenants.** `range 1000000000000`, a string that doubles in a loop, `printf "%999999f"` and `reReplaceAll` can each take a node down. Every command and turn of a loop is charged to a budget, which the templates of one message share. It is not a timeout, since every node must give a change the same text.

A `PUT` runs the template once with every branch of each `if` taken, since a parse finds neither a wrong type nor a wrong number of arguments.

Annotations are still recorded as written and expanded when read, so that erasure has no second copy of a label to find. A mark says that they were recorded at version 4, so older changes read as they were sent.
