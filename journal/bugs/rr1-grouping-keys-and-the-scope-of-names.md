# RR1: A rule's keys were matched by spelling, not by what their names meant

- Status: fixed
- Kind: wrong answer
- Test: `TestGroupingKeysFollowTheScopeOfNames` in internal/sql
- Cost: none
- Upgrade: an alert of a rule like those below resolves and fires again once, with the right labels.

## How it showed

In a model's review of RP2. A numeric key was a value, so that two alerts passed for one or the rule was `unknown`, in `SELECT d.status % 100 … GROUP BY status % 100`,
behind a join's alias (`(a JOIN b ON …) j`), when a `LATERAL` subquery passed it on, and after `VALUES … UNION ALL`.
A value was a label, so that each change of it was a new alert, in `SELECT n AS size, sum(n) AS n … GROUP BY n`, and for `b.n` in `SELECT DISTINCT ON (a.n) * FROM x a, x b`.

## Cause

Expressions were compared with their qualifiers, names without theirs, and any output with a key's name was a key. Aliases of joins, `LATERAL` and `VALUES` were not read.

## Fix

Each column knows its item of `FROM`. An expression matches with or without its qualifiers. A name in `GROUP BY` never means an aggregate, and one in `DISTINCT ON` means an output first, as in the binder.
