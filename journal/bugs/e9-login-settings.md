# E9: A time zone or an isolation level given at login was neither refused nor honoured

- Status: fixed
- Kind: wrong answer
- Test: `TestALoginIsRefusedIfItsSettingsCannotBeMet` in internal/api/pgwire; `TestPostgres/session_zone` in test/postgres; `TestAgainstPostgreSQL/session_zones` in test/reference
- Cost: a JDBC session outside UTC is refused some statements that would have been right, such as those with a `date` parameter, and keeps no plans.
- Upgrade: A PostgreSQL connection string with a `timezone` other than UTC, or with `options` that can't be met, is refused. A JDBC client outside UTC must run `SET TIME ZONE 'UTC'` before statements that depend on the zone.

## How it showed

With `options='-c TimeZone=America/New_York'`, days were cut in UTC. A serializable transaction counted 1 and then 2.

## Cause

The login dropped every error of a setting.

## Fix

A login is refused if any of its `options` can't be met, or a zone, an isolation level, a role, a timeout or a `shardlog.` setting among its parameters. So is `SET TRANSACTION SNAPSHOT`. JDBC sends its machine's zone unasked and can't be told not to, so that one is let in.

At first it only got a warning, beside days that were cut in UTC. Now the planner notes each place where PostgreSQL would consult the session's zone (`internal/sql/session_zone.go`), and a statement with one is refused in such a session.
Every function of a `timestamptz` counts unless it is listed as needing no zone, so a new function is refused until someone has thought about it. A test checks generated statements: whatever is allowed has the same rows in PostgreSQL in both zones.
