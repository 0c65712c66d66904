# TC2: `TestPostgres/grafana` failed on a node that was short of processors

- Status: fixed
- Kind: test
- Test: `TestPostgres/grafana` in test/postgres
- Cost: none

**How it showed.** Under `-race`, with four packages on eight cores: "a sliding panel cost map[blocks_cached:0 blocks_scanned:1 rows_scanned:200000]".

**Cause.** The test wanted the fifth refresh of a panel over 200,000 rows to come from a view. A node that is short of processors gives so small a window a view only at its sixth run, and does not wait for the build, [as documented](../../docs/internals/queries.md).

**Fix.** The test refreshes at least five times, and goes on until a refresh scans no row. Every refresh still has other times in its text, 1.5 s on from the last, and every answer is checked.
At which refresh the view is earned, on an idle node and on a busy one, is now checked without a clock, by `TestASlidingPanelEarnsItsViewAtTheDocumentedRun` in internal/query/views/policy.
