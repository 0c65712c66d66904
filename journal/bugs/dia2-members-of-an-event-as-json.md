# DIA2: `to_jsonb(t)->'u'->>'id'` is NULL, with no warning

- Status: open
- Kind: wrong answer
- Test: `TestAnEventAsJSONHasItsObjects` in internal/query is expected to fail

**How it shows.** For the event `{"u": {"id": 7}}`, `to_jsonb(t)` is `{"u.id": 7, …}`, as the manual says. So a path into it finds nothing, and nothing says why.

**Workaround.** Write `to_jsonb(t)->>'u.id'`, `u->>'id'` or `u.id`.

**Why it is open.** Nesting the keys would break the dotted form, which c1638c7 gave over a subquery ([B1](b1-whole-event-as-json.md)). A warning for a key that is only the start of others was not tried.
