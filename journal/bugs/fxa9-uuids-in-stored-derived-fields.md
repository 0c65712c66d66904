# FXA9: A stored derived field was refused after the upgrade

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestPostgres/derived_fields` in test/postgres
- Cost: a mistyped uuid in a derived field is not refused, and matches nothing

## How it showed

d33a325 stored `coalesce(user_id::uuid, 'anonymous')`. After CON9's fix, every query that read it was refused. No release had this.

## Cause

A literal beside a uuid had to be one, and definitions are stored with no dialect.

## Fix

In a derived field, a literal that is no uuid stays text, and so does a choice that has one. New definitions are read alike, so settings can be sent again. A literal that is a uuid is still read as one: keeping the old dialect would have kept CON9's wrong answers.
