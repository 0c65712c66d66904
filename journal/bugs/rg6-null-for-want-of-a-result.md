# RG6: Functions gave NULL where PostgreSQL has a result

- Status: partly fixed: an event that is saved during the rehearsal can be missed, though not wrongly taken for want of a result
- Kind: wrong answer
- Test: `TestOnceWrong/RG6_NULL_for_want_of_a_result` in test/reference, `TestOnceWrong/RG6_deletes`, and `TestStoredDeletesKeepTheirGaps` and `TestADeleteTakesNoEventForWantOfAResult` in internal/sql; for what is left, `TestOpenDifferences` there
- Cost: one such value refuses a query that used to count it as NULL. A new delete that casts a field to a time, reads one by a template, shifts or calls `to_hex` is first run as a query, so it needs a query node and must be counted within 20 s. Those functions check each value once more. Such a delete is bound twice, and evaluated twice for the events that match.
- Format: dialect 5, which no release has, changed for those values

## How it showed

`count(*) … WHERE day::date = '2027-01-04'` was 0 for `2027/01/04`, with only a warning, and the same delete removed nothing. So it went for a zone's name in a string, `to_date` with other separators than its template, `flags >> 40`, `n::bigint << 31`, `to_hex` of a negative number and `to_char` of a negative interval.

## Cause

What was not computed was treated like a value of the wrong type.

## Fix

Each has a caveat in `caveat_gaps.go`, which refuses the query. Text that does not look like a time is still NULL with a warning. A new delete is rehearsed, and refused with its query.

An event that was saved during the rehearsal was still NULL to the delete, so `day::date IS NULL` took it. From dialect 5, and so after `finalize`, the stored condition has the caveats too (`bind.Guard`), and a term that meets one is unknown. With such an event sent during each delete on a real cluster, 15 of 17 accepted deletes took it before, and none of 23 after.

## What is left

Such an event stays even if PostgreSQL would take it. It is concurrent with the delete, and the same delete or query is refused from then on. Nor is an event that is saved meanwhile searched for doubts, so it is taken if the condition as a query would show it.

Neither was attempted. A delete that holds only if nothing was saved since would starve on a live dataset, and one that spares later batches needs blocks that are not merged across its position.
