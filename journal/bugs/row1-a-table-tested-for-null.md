# ROW1: `LEFT JOIN b … WHERE b IS NULL` kept every row

- Status: fixed
- Kind: wrong answer
- Test: `TestARowIsNullIfAllItsValuesAre` in internal/query

**How it showed.** A model reviewed c38e6cc6, which tests each value of a row as it is tested alone. That commit agrees with PostgreSQL's rule: `(a, b) IS NULL` holds if all are NULL, and `IS NOT NULL` if none is. Nested rows and `ROW()` are refused. But a table's name, alone or in a row, was taken for a field that no event has. So the test was always true, with a warning.

**Fix.** In a composite query, a name that is a table's and no column's is that table's row, as it is for `to_jsonb`. `IS NULL` of a dataset's row holds where an outer join found no event. `IS NOT NULL`, which asks for all of a fixed list of columns, and any test of a subquery's row are refused. A plain query of one dataset still reads such a name as a field.
