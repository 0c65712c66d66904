# NJ3: `until_now` left a dataset unbounded if any WITH query had its name

- Status: fixed
- Kind: wrong answer
- Test: `TestNoDatasetEscapesTheBoundByHavingTheNameOfAWithQuery` in internal/sql
- Cost: with `until_now`, and in a backtest, such a statement is refused until the WITH query is renamed

## How it showed

By reading the fix of NA4, and then in the test. `WITH a AS (SELECT n FROM d), d AS (SELECT n FROM a) SELECT count(*) FROM d` got no bound, so it counted the events after `now()`, and a backtest saw the future.

## Cause

The rewriting took a name for a WITH query's wherever it stood. It refused only a query that read its own name, though that name also means the dataset before the query, outside its statement, and after `public.`.

## Fix

The check follows the scopes of WITH, still in one pass, and refuses all of those.
