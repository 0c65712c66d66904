# U3: `count(error)` skipped the events whose `error` is an object

- Status: fixed
- Kind: wrong answer
- Test: `TestAFieldThatIsAnObjectIsSeenOrWarnedOf` in internal/query, `TestDeletesAreExactForLongValuesAndObjects` in test/contract

**How it showed.** With `error` text in one event and an object in two, `count(error)` and `error IS NOT NULL` gave 1, with no warning.

**Cause.** An object is stored as its members, so the field itself is absent. The warning of an unknown field came only if no event had a plain value.

**Fix.** `count`, `IS NULL` and `typeof` look for members, and any other use warns where it meets them (`bind/objects.go`). See [planning again](../planning-again.md) for why other queries pay nothing.
