# SW2: A miscased dotted name was NULL, and not refused, just after its field's first batch

- Status: fixed
- Kind: wrong answer
- Test: `TestAMiscasedDottedNameIsRefusedAtTheAnswersPositions` in internal/query
- Cost: A statement in which `dataset.name` stands for an unknown field reads the known fields once more

**How it showed.** By reading, while attacking [ST1](bug-st1-names-resolved-at-other-positions.md), and then in a test. If the first event with the field `"d.userId"` came between the read of the known fields and the scan,
`SELECT count(d.userId) FROM d` gave 0, with a warning that `userid` is unknown, at positions that covered that event. It should have been refused.

**Cause.** The decision also rests on fields that differ from the whole name only in case. The scan reports only those with exactly the whole or the short name.

**Fix.** If the short name proves to be unknown, the known fields are read again before the decision is checked. They only grow, so that read has all that the scan's snapshots had.
It takes a drop as well, between the scan and that read, to get the warning in place of the error.
