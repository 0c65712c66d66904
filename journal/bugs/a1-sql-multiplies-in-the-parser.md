# A1: About 500 bytes of SQL killed a query or ingest node

- Status: fixed
- Kind: crash
- Test: `TestTheParserIsKeptFromTextsThatMultiply` in internal/sql
- Cost: none, except that unquoted fields named `update` and `set`, followed by a bracketed item in one list, must be quoted; a statement such as `SELECT n AS update, k AS set, (n+1)` is refused until those names are quoted

## How it showed

`WITH x AS (UPDATE t SET (a, a, …) = …)` nested in itself eight times wanted about 80 GB, through a query, the PostgreSQL port or a delete. The later doors had it too: `COPY`, `EXPLAIN` and alert rules.

## Cause

PostgreSQL's grammar gives each column of `SET (…) = x` the same `x`, and the library copies it for each when it writes the tree out. That is in C, outside every budget and timeout. Reading the grammar's actions for other such places found a second: a long decimal is copied for every other minus sign before it, so 900 KB of text took 1.8 GB.

## Fix

`checkGrammar` looks at the tokens before every call of the parser. It refuses a second statement, a statement of another kind, a bracketed list after `UPDATE … SET` at any depth (also in `ON CONFLICT` and `MERGE`), and many signs with a very long number. `WITH` itself stays, since queries now use it.
