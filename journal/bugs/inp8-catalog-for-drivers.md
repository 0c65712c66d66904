# INP8: The catalog lacked what drivers read

- Status: fixed
- Kind: refusal
- Test: `TestPostgres/what_drivers_read_of_the_catalog` in test/postgres

**How it showed.** `pg_type.typsend` was empty, `typreceive` was a number, and `information_schema.character_sets` was missing.

**Cause.** Only the values that earlier clients had read were filled in. A `regproc` is a name to Postgrex and an OID to Npgsql.

**Fix.** `pg_type` has PostgreSQL's values, and such a column is its OID beside a number. The tables of PostgreSQL 15 were compared with ours, and those were added that would be empty here or that describe datasets. Others, such as `pg_timezone_names`, are still refused, since an empty one would be a wrong answer.
