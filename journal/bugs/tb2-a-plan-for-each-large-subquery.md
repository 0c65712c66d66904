# TB2: A statement was planned again for each of its large subqueries

- Status: fixed
- Kind: hang
- Test: `TestManyLargeSubqueriesTakeFewAttempts` in internal/relational, and `TestOwnRules/hostile_texts` in test/composite
- Cost: In a statement with eight or more `IN (SELECT …)` that are too large to be filters, the small ones are not filters either. Its scans may then send more rows, and be refused as too large

**How it showed.** Under the race detector on a slow machine, a statement with `x IN (SELECT generate_series(1, 10001))` 300 times ran past its timeout.
Without the detector it took 9 s of a processor and a gigabyte, as it did at f18f650.

**Cause.** An `IN (SELECT …)` is first tried as a scan's filter. If it has too many values, the attempt ends and the statement is planned again, to test it above the scan.
An attempt finds only one such subquery, so the work grew with the square of their number, and each attempt's memory stayed charged.

**Fix.** After eight such attempts, every `IN (SELECT …)` is tested above the scan (`maxLargeSubqueries`).

The next costliest of the hostile texts, a join of 1,000 `VALUES`, spent its time allocating sets of variables before it was refused as too complex. It allocates fewer now, and is refused at the same step.
