# DIA2: `to_jsonb(t)->'u'->>'id'` was NULL, with no warning

- Status: fixed
- Kind: wrong answer
- Test: `TestAnEventAsJSONHasItsObjects` and `TestAnEventAsJSONMeansTheSameWhereverItFlows` in internal/query

**How it showed.** For the event `{"u": {"id": 7}}`, `to_jsonb(t)` is `{"u.id": 7, …}`. So a path into it found nothing. A first fix knew the call itself, with a constant key. A path still found nothing above a subquery with a `LIMIT` or a grouping, or with any other key.

**Cause.** An event does not keep whether it was sent with dots or with levels, and PostgreSQL's operators tell the two apart.

**Fix.** The value keeps its dotted keys. In it, and in all that is made from it, the operators take a dot and a level for the same. `Expr.Dotted` follows those values through expressions, aggregates and subqueries. Before an operator, one function regroups such a value so that the key or the path is there as written (`jsontext.Regroup`), and PostgreSQL's own operator does the rest. `EventChild` and the binder's three tests for the call are gone.

| Option | Why not |
| --- | --- |
| Nest the value | `->>'u.id'`, which c1638c7 gave in a join, would be the NULL. It would also invent levels in names such as `app.kubernetes.io/name`, and differ from `SELECT *` ([B1](b1-whole-event-as-json.md)). |
| Have both keys in the value | `jsonb_each` would give each field twice, and `->'a.b'->'c'` would still be NULL. |
| Take dots for levels in all JSON | The least code. But `body ? 'http'` would change for a string that holds `{"http.status": 200}`, where c1638c7 promises PostgreSQL's answer. |
| A declared type | Most functions declare plain `jsonb`, so `jsonb_agg(t)->0` would lose it in silence. A flag that every operator passes on can't be forgotten. |

**Found on the way.** `to_jsonb(t)` of an outer query's table, as in `EXISTS (SELECT … FROM jsonb_each(to_jsonb(t)))`, was taken for a field `t`, and was NULL with a warning. It is now the row. So was that of a subquery in an outer join with a dataset, which is now refused as it is without one.

**An outer query's object.** `t.u->>'id'` in a `LATERAL` subquery that stays one, or two subqueries down, was NULL with a warning, and `t.u IS NULL` was true in any. Nothing is pushed into a scan from an inner query, so the binder now gives such a path or test to the outer scan (`TestAnInnerQuerySeesAnOuterQuerysObject`).

**DIA4** was the rest of that: a path was not moved out of a `LATERAL` subquery if its field had also held other values, since the scan would have warned of values that a guard leaves out. The scan now reads it under `try`. Where that gives NULL, the subquery evaluates the path on the field's plain value, only for its warning. `TestALateralSubquerySeesAnObjectWhoseFieldHasHeldText` compares rows and warnings with a plain scan's. `try` alone would have let a rule decide on values that it could not read.
