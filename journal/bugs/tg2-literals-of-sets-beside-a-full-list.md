# TG2: A literal in a UNION or a lag was typed by a list of fields that was not whole

- Status: fixed
- Kind: wrong answer
- Test: `TestNoLiteralOfASetOrAWindowIsTypedByAFullList` in internal/query
- Cost: Once a shard has more than 16,384 fields of a dataset, such a statement is 400 until its literal has a type of its own

**How it showed.** In an attack on [SX1](sx1-names-resolved-by-a-full-list-of-fields.md)'s fix, on real processes. With the number `n` not listed, `SELECT n FROM d INTERSECT SELECT '10'` gave no row where one was right.
`UNION` and `EXCEPT` kept the text beside the number, and the default of `lag(n, 1, '0')` was text, which a `sum` passed over. The only warning was that `n` might be unknown.

**Cause.** These literals take a field's type in `binder.likeFields`, which did not ask whether the list was whole.

**Fix.** It asks as `coalesce` does, through `typeForLiteral`.
