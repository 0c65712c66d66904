# LNG1: A delete over long values was refused by its own check

- Status: fixed
- Kind: refusal
- Test: `TestTheCheckOfADeleteMeetsNoLimit` in internal/sql, `TestDeletesAreExactForLongValuesAndObjects` in test/contract

**How it showed.** A delete on `length(s || s || s)` over values of 1 MiB got 422.

**Cause.** The search for events in doubt was an ordinary query, with a query's limits.

**Fix.** A query that checks a delete is bound as that delete is, in its dialect, and only adds the warnings (`sql.Checking`). The dialect matters during an upgrade: a new query node would otherwise find no doubt in `error IS NULL`, while the stored delete of dialect 5 took the objects.
