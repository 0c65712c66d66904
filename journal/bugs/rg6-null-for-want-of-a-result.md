# RG6: Functions gave NULL where PostgreSQL has a result

- Status: partly fixed
- Kind: wrong answer
- Test: `TestOnceWrong/RG6_NULL_for_want_of_a_result` in test/reference, `TestOnceWrong/RG6_deletes`, and `TestStoredDeletesKeepTheirGaps` in internal/sql
- Cost: one such value refuses a query that used to count it as NULL. A new delete that casts a field to a time, reads one by a template, shifts or calls `to_hex` is first run as a query, so it needs a query node and must be counted within 20 s. Those functions check each value once more.

## How it showed

`count(*) … WHERE day::date = '2027-01-04'` was 0 for `2027/01/04`, with only a warning, and the same delete removed nothing. So it went for a zone's name in a string, `to_date` with other separators than its template, `flags >> 40`, `n::bigint << 31`, `to_hex` of a negative number and `to_char` of a negative interval.

## Cause

What was not computed was treated like a value of the wrong type.

## Fix

Each has a caveat in `caveat_gaps.go`, which refuses the query. Text that does not look like a time is still NULL with a warning. A delete is evaluated as before, so no dialect was needed, but a new one is rehearsed and refused with its query. An event of such a form that is saved during the rehearsal is still NULL to the delete.
