# INP3: A statement was refused for a value that nobody sent

- Status: fixed
- Kind: refusal
- Test: `TestOnceWrong/RG1_parameters` in test/reference, `TestPostgres/parameters'_types` in test/postgres

**How it showed.** Through asyncpg, `time AT TIME ZONE $1` got "the time zone 'second' is not known". `$1::time` was described as `interval`.

**Cause.** A statement is described with one sample for each type.

**Fix.** An expression that refuses its samples is bound again with others, and last with NULLs (`bind/samples.go`). NULLs alone would not do: units, templates and flags must be constants that are not NULL. Some 300 statements were then prepared and run through asyncpg, here and on PostgreSQL 15. That also showed wrong types for uuids, subscripts, `OVERLAPS` and JSON paths, which are mended. docs/postgres.md lists the types that still differ, since clients rely on them.
