# SW1: An export's condition was resolved at other positions than the file's

- Status: fixed
- Kind: wrong answer
- Test: `TestAConditionMeansWhatItDoesAtTheExportsPositions` in internal/export
- Cost: An export that races the first batch of a field that its condition depends on, or a drop that takes such a field away, is 503 before its first byte

**How it showed.** By reading, while attacking [ST1](st1-names-resolved-at-other-positions.md), and then in a test that saves a batch just before an export's snapshots.
With the condition `d.n IS NULL` and a first event with the field `"d.n"`, the file had 1 row and no warning, at positions where a query counts 2. After a drop, a field that was no longer known was read as NULL, and not refused.

**Cause.** An export has a query count the matches, takes that query's decision on names and types, and then takes snapshots of its own. ST1 tied the decision only to the query's snapshots.

**Fix.** The export decides again from the fields in its own snapshots. It is refused if the decision differs, if it draws a new warning, or if a field in the condition is no longer known.
