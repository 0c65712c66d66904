# NM5: A rule's keys went by other names than its answer

- Status: fixed
- Kind: wrong answer
- Test: `TestGroupingKeysGoByTheNamesThatTheAnswerDoes` in internal/sql/inspect
- Cost: none
- Upgrade: an alert of a rule like those below resolves and fires again once, with the right labels.

## How it showed

In [comparing two builds](../one-resolver.md#sameness), on 20 of 6,751 generated statements that ran. A numeric key was taken for a value in `SELECT unnest.unnest … GROUP BY unnest`,
in `SELECT l.k FROM … a, LATERAL (SELECT a.k) l`, behind `pg_catalog.`, and beside an item called `public`. A rule with `unnest.*`, or a field called `*`, could be refused as in doubt.

## Cause

As in [RR1](rr1-grouping-keys-and-the-scope-of-names.md), keys were looked for with a scope of their own, which differed from the binder's.

## Fix

Both use one resolver's result.
