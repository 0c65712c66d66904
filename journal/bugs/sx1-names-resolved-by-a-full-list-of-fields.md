# SX1: A field that a shard had no room to list was taken to be absent

- Status: fixed
- Kind: wrong answer
- Test: `TestNothingIsDecidedByAFieldsAbsenceFromAFullList` and `TestOneFullShardLeavesNamesInDoubtForAll` in internal/query, and `TestAConditionIsNotResolvedByAFullList` in internal/export
- Cost: Once a shard has more than 16,384 fields of a dataset, statements, deletes and exports whose meaning depends on the list are 400 until they are rewritten: `dataset.name` without an alias, a quoted literal that takes a field's type, and in joins and subqueries `*` and names that could be from several tables. Replies between query nodes say more, within `shardlog-rpc/6`

**How it showed.** With `field_names` raised, a shard passed 16,384 fields, and then got the field `"d.w"`. In dataset `d`, `sum(d.w)` summed `w`, with no warning, and a delete of `d.w = 1` removed events by `w`.
With `n` not listed, `coalesce(n, '0') < 3` counted 0 where 1 was right, and a `NATURAL JOIN` on `n` became a cross join.

**Cause.** A shard lists at most `shard.MaxFields` fields, and answers `shard.Unlisted` for any other name. Whatever resolved names and types dropped that answer, or read only the list.

**Fix.** `Fields.Resolve` gives `sql.Undecided` for a dotted name or a type that such a shard could change, and the planner refuses a statement or condition that needs it, saying how to write it. Queries, deletes and exports share both.
A scan reports `Unlisted` from its own snapshots, as in [ST1](st1-names-resolved-at-other-positions.md). Joins and subqueries resolve names themselves, and are told whether the list is whole.
They and partial answers don't learn which shard lists which field, so they refuse a quoted literal's type even for a field that every shard lists.

Deletes that were accepted before keep the meaning that they had. Unknown names are [SX2](sx2-unknown-fields-beside-a-full-list.md).
