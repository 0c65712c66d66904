# RG6: Functions gave NULL where PostgreSQL has a result

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): an event in doubt that is saved while a delete is checked stays, and the reply says so. The fix takes cluster version 4
- Kind: wrong answer
- Test: `TestOnceWrong/RG6_NULL_for_want_of_a_result` and `TestOnceWrong/RG6_deletes` in test/reference, `TestStoredDeletesKeepTheirGaps`, `TestADeleteTakesNoEventForWantOfAResult` and `TestAnUnforcedDeleteSparesAnEventInDoubt` in internal/sql, `TestADeleteTellsOfAnEventThatItsRehearsalMissed` in internal/api, `TestARepeatedDeleteTellsOfAnEventThatItCannotDecide` and `TestDeletesAreExactForLongValuesAndObjects` in test/contract
- Cost: one such value refuses a query that used to count it as NULL. A new delete that casts a field to a time, reads one by a template, shifts or calls `to_hex` is run as a query before and after, so it needs a query node and must be counted within 20 s. Those functions check each value once more. Such a delete is bound twice, and evaluated twice for the events that match.
- Format: dialect 5, which no release has, changed for those values

## How it showed

`count(*) … WHERE day::date = '2027-01-04'` was 0 for `2027/01/04`, with only a warning, and the same delete removed nothing. So it went for a zone's name in a string, `to_date` with other separators than its template, `flags >> 40`, `n::bigint << 31`, `to_hex` of a negative number and `to_char` of a negative interval.

## Cause

What was not computed was treated like a value of the wrong type.

## Fix

Each has a caveat in `caveat_gaps.go`, which refuses the query. Text that does not look like a time is still NULL with a warning. A new delete is rehearsed, and refused with its query.

An event that was saved during the rehearsal was still NULL to the delete, so `day::date IS NULL` took it. From dialect 5, and so after `finalize`, the stored condition has the caveats too (`bind.Guard`), and a term that meets one is unknown. With such an event sent during each delete on a real cluster, 15 of 17 accepted deletes took it before, and none of 23 after.

The caller was not told of an event that stayed so. Now the rehearsal is repeated once the delete is made, and if it fails the reply has a warning, which `shardlog delete` prints. On a real cluster under load, such an event lay below 13 of 78 deletes, and each of those warned. The rest were refused. A repeat under the delete's key is checked in the same way, so that the warning is not lost with a reply. It can't tell an event that came after the delete, and warns of that too.

## What was left in dialect 5

Such an event stays even if PostgreSQL would take it. It is concurrent with the delete, and the same delete or query is refused from then on.

Nor is an event that is saved meanwhile searched for doubts, so it is taken if the condition as a query would show it. A search afterwards can't see it: the delete hides it, and no query reads at an earlier position.

The attempt was to store `surely` in the guard of a delete without `force`, with the caveats that only warn. One event in doubt was raced against each delete on a real cluster:

| Condition | The event's `day` | Taken, of those below the delete | With the attempt |
| --- | --- | --- | --- |
| `day !~ '^[\w-]+$'` | `"é"` | 10 of 10 | 0 of 3 |
| `lower(day) IS NULL` | a number | 16 of 16 | 0 of 12 |
| `day IS NULL` | an object | 9 of 9 | 5 of 9 |
| `LIKE` over `day` joined to itself | an array | 16 of 16 | 8 of 8 |

A delete is bound without the caveat for joined arrays. Why the same object was taken only some of the time was not traced, and a stored condition must have one result. It would also spare events that match, against promise 21. So it was dropped, though more work may save it.

A delete that holds only if nothing was saved since would starve on a live dataset, and one that spares later batches needs blocks that are not merged across its position.

## The second attempt

Dialect 6 stores that guard. The first attempt bound it as a delete and the search as a query, so the two differed, as for joined arrays. Now one binder mode makes both (`builder.warns`): a delete's functions with a query's warnings. `day IS NULL` needs no guard at all, since it now sees the object. Why the first attempt took that object 5 times in 9 is still not known.

The search is repeated once the delete is made. The spared events are still there to be found, so the reply can tell of them. The sender asked, by leaving out `force`, that no such event be taken, and is told that it was left.

One event in doubt was raced against each of 25 deletes for each condition, on real processes. Of the events that lay below their delete, c1638c7 took 51 of 51. Dialect 6 took 0 of 43, and the reply told of all but the one that `day IS NULL` rightly does not match.
