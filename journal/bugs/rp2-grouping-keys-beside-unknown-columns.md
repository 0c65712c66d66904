# RP2: A `*` over a dataset, a function or a `USING` join found a rule's keys by name only

- Status: fixed
- Kind: wrong answer
- Test: `TestGroupingKeysKeepTheirPlacesBesideUnknownColumns`, `TestGroupingKeysAmongUnknownColumns` and `TestGroupingKeysInDoubtAreRefused` in internal/sql, `TestAStoredRuleWhoseKeysAreInDoubtHasNoAlerts` in internal/alert, `TestARuleWhoseKeysAreInDoubtIsRefused` in test/alerts
- Cost: a rule is 400 if its `*` leaves its keys in doubt (docs/alerts.md lists the forms), even if they are all strings and it used to work.
- Upgrade: a stored rule whose `*` leaves its keys in doubt is `unknown` while its answer has rows, until its columns are named. `shardlog alert test` of the new build finds these beforehand. An alert whose labels were wrong, as with `SELECT DISTINCT *`, resolves and fires again once.

## How it showed

By reading. In `SELECT * FROM e JOIN (SELECT k, round(status), round(avg(ms)) FROM d GROUP BY 1, 2) x USING (k)`, the key `round(status)` was a value.
RK1's fix also made a label of every column of `SELECT DISTINCT *` over such a subquery, and took `public.d` for a `WITH` query named `d`.

## Cause

One item of `FROM` with unknown columns made the whole `*` unknown.

## Fix

Only that item's columns are unknown now. Those before and after them go by their places, from either end of the answer, and `USING` moves its columns to the front.

That left the columns of the dataset itself, and those between two datasets, to be found by name among all of the statement's keys. Now each run of unknown columns
has its own keys: all of them (`SELECT DISTINCT *`) or some by name (`DISTINCT ON (status) *`). Where the answer depends on how many fields a dataset has, a column is marked as in doubt.
The mark is passed on as a key is, and only if it reaches the answer is the rule refused, with advice to name its columns.

Having the binder mark keys in the answer would spare those refusals. But with `DISTINCT ON (2) *` a new field would then change what the rule's alerts are, and `shardlog alert test` would need the marks in the API.
