# CON10: `SET LOCAL` among statements that were sent together did nothing

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestPostgres/settings_in_a_script` in test/postgres
- Cost: two copies of a session's changed settings for each message

## How it showed

After `SET LOCAL shardlog.weighted = off;` in `psql -c`, one event counted as 100. The `SET` of a script that failed stayed.

## Cause

Settings knew only of transactions that `BEGIN` began.

## Fix

Every statement runs in one. Outside a block it ends when the session is next ready, or at an error.
