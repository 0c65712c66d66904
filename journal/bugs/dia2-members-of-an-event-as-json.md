# DIA2: `to_jsonb(t)->'u'->>'id'` was NULL, with no warning

- Status: open, for an event that is read above its scan
- Kind: wrong answer
- Test: `TestAnEventAsJSONHasItsObjects` in internal/query. Its last check is expected to fail

**How it showed.** For the event `{"u": {"id": 7}}`, `to_jsonb(t)` is `{"u.id": 7, …}`. So a path into it found nothing.

**What is fixed.** `->`, `#>`, `?` and `@>` with a constant, on the call itself, put the object together (`functions.EventChild`). A first attempt read the members' columns for that, and so refused `GROUP BY to_jsonb(t)`.

**What is left.** The value still has dotted keys, so a path finds nothing once it has left a subquery with a `LIMIT` or a grouping, or with a key that is no constant. Write `->>'u.id'` there. Nesting the value would break that form, which c1638c7 gave over a subquery ([B1](b1-whole-event-as-json.md)).
