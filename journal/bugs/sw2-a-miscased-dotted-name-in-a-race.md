# SW2: A miscased dotted name was NULL, and not refused, just after its field's first batch

- Status: fixed
- Kind: wrong answer
- Test: `TestAMiscasedDottedNameIsRefusedAtTheAnswersPositions` and `TestAMiscasedDottedNameIsRefusedThoughItsFieldIsDropped` in internal/query
- Cost: A node looks through its shards' field names for each name that a decision rests on and that they lack, such as `requests.status`

**How it showed.** By reading, while attacking [ST1](st1-names-resolved-at-other-positions.md), and then in a test. If the first event with the field `"d.userId"` came between the read of the known fields and the scan,
`SELECT count(d.userId) FROM d` gave 0, with a warning that `userid` is unknown, at positions that covered that event. It should have been refused.

**Cause.** The decision also rests on fields that differ from the whole name only in case. The scan reports only those with exactly the whole or the short name.

**Fix.** Each node also reports, from the snapshots that it scanned, whether a name that it lacks differs only in case from a field that it has, and the decision is checked against that.
A first fix read the known fields again after the scan. A drop between the scan and that read still gave the warning in place of the error.
