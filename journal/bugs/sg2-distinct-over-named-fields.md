# SG2: A rule's `SELECT DISTINCT` lost its keys where a subquery named the fields

- Status: fixed
- Kind: wrong answer
- Test: `TestGroupingKeysOfDistinctOverNamedFields` in internal/sql
- Cost: none
- Upgrade: under a rule's `SELECT DISTINCT`, a numeric field that comes from a subquery with `DISTINCT ON`, or from beside a grouped one, is now a label. Such an alert resolves and fires again once. If the field is meant as a value, leave the outer `DISTINCT` out.

**How it showed.** In a model's review of [RV1's fix](rv1-distinct-over-distinct-on-lost-its-keys.md). In `SELECT DISTINCT status FROM (SELECT DISTINCT ON (id) id, status FROM d) x`, a numeric `status` was a value, although it is a key if the subquery has a `*`.
As in RV1, one row would make an alert without that label, and two would make the rule `unknown`. The same went for a field named by a subquery or by `USING` in a join with any grouped subquery.

**Cause.** Numbers beside a subquery's keys stay values under `SELECT DISTINCT`, as a `count(*)` should. RV1's fix excepted a dataset's fields only while they were still under a `*`.

**Fix.** A column that passes a field on unchanged is marked so, through subqueries, lists of names, `USING` and set operations, and is a key under `SELECT DISTINCT`.
