# NA2: A select list of many * killed a query node

- Status: fixed
- Kind: crash
- Test: `TestManyStarsOverManyFieldsAreRefused` in internal/engine, `TestColumnsCannotRepeatALongName` in internal/query, `TestManyStarsAreNotDescribed` in internal/api/pgwire
- Cost: with more than one *, a result may have 20,000 columns, whose names may take 4 MiB

## How it showed

`SELECT *, *, …` 1,600 times over a dataset of 9,000 fields, even with `LIMIT 0`, took a node past twice its budget and outlived its timeout. So did the same over a subquery whose one column has a name of 900 KB.

## Cause

Rows were charged, but a result's list of columns was not, and each `*` multiplies it.

## Fix

The columns that several `*` give are bounded in number, where a plain query is finished and where one is described. In a composite statement their names are bounded in bytes too.
