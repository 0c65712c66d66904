# TE1: A token that was limited to datasets could read and change every dashboard

- Status: fixed
- Kind: security
- Test: `TestEveryCallAgainstEveryScopeAndDatasetLimit` in test/contract
- Cost: such a token's list of dashboards reads each document

**How it showed.** A dashboard's document has other datasets' names and statements. The test of every call expected 200 for it.

**Cause.** The server did not read documents, and checked only their panels' queries.

**Fix.** A dashboard exists for a token only if all that it names or reads does: see [the design](../access.md). A dataset's name in a title, or under a key of another program's own, is not recognized.
