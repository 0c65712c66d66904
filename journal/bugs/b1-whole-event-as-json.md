# B1: `to_jsonb(t)` of a dataset was NULL

- Status: fixed
- Kind: wrong answer
- Test: `TestAWholeRowOfADatasetIsItsEvent` in internal/query

**How it showed.** `to_jsonb(t)::text LIKE '%secret%'` matched nothing, with a warning that there is no field `t`. Through a subquery it failed from 50 fields.

**Cause.** A plain statement never reached the code for whole rows, which called `jsonb_build_object` with every known field.

**Fix.** The scan builds the object from the event's own columns (`DerivedEvent`), so it needs no list of fields. Its keys keep their dots, as in `SELECT *` and over a subquery. Nesting them would have broken `to_jsonb(t)->>'http.status'` between the two forms.
