# RP2: A `*` over a dataset, a function or a `USING` join found a rule's keys by name only

- Status: partly fixed
- Kind: wrong answer
- Test: `TestGroupingKeysKeepTheirPlacesBesideUnknownColumns`, and the expected failure `TestGroupingKeysAmongUnknownColumns`, in internal/sql
- Cost: none
- Upgrade: an alert of a rule like those below whose labels were wrong resolves and fires again once.
- Known issue: where a rule's `*` covers a dataset's own fields or a function's columns, those, and columns between two such tables or in a `NATURAL JOIN` with one, are taken for grouping keys by name alone. A numeric key can then be a value (also with `SELECT DISTINCT *` and `DISTINCT ON (2) *`), so that two alerts pass for one or the rule is `unknown`, and a number with a key's name can be a label. Name the rule's columns instead of using `*`.

## How it showed

By reading. In `SELECT * FROM e JOIN (SELECT k, round(status), round(avg(ms)) FROM d GROUP BY 1, 2) x USING (k)`, the key `round(status)` was a value.
RK1's fix also made a label of every column of `SELECT DISTINCT *` over such a subquery, and took `public.d` for a `WITH` query named `d`.

## Cause

One item of `FROM` with unknown columns made the whole `*` unknown.

## Fix

Only that item's columns are unknown now. Those before and after them go by their places, from either end of the answer, and `USING` moves its columns to the front.

## What remains

Keys are found from the rule's text, also by `shardlog alert test`, and the text does not say how many fields a dataset has. To close this, the query's binder must mark the keys in its answer.
