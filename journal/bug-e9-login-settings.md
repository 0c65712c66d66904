# E9: A time zone or an isolation level given at login was neither refused nor honoured

- Status: fixed
- Kind: wrong answer
- Test: `TestALoginIsRefusedIfItsSettingsCannotBeMet` in internal/api/pgwire
- Cost: none
- Upgrade: A PostgreSQL connection string with a `timezone` other than UTC, or with `options` that can't be met, is refused.

## How it showed

With `options='-c TimeZone=America/New_York'`, days were cut in UTC. A serializable transaction counted 1 and then 2.

## Cause

The login dropped every error of a setting.

## Fix

A login is refused if any of its `options` can't be met, or a zone, an isolation level, a role, a timeout or a `shardlog.` setting among its parameters. So is `SET TRANSACTION SNAPSHOT`. JDBC sends its machine's zone unasked and can't be told not to, so that one gets a warning, and the contract's UTC.
