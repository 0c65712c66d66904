# CON13: A statement that psycopg had prepared kept failing with `0A000`

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestPostgres/a_portal's_own_columns` in test/postgres
- Cost: none

## How it showed

It ran for a service whose `status` is a number, and then always failed for one whose is text.

## Cause

The first run's rows fixed the statement's columns, though libpq asks for each run's.

## Fix

A portal that is described has its own columns, unless the client has asked about the statement. Foreseeing them was the other way, but values would then change their type when psycopg prepares, at the sixth run.
