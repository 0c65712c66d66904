# ST1: Names and types were resolved at other positions than the answer's

- Status: fixed
- Kind: wrong answer
- Test: `TestNamesAndTypesAreResolvedAtTheAnswersPositions`, `TestAMiscasedNameIsRefusedAtTheAnswersPositions` and `TestAPartialAnswerResolvesNamesOverAllShards` in internal/query
- Cost: A statement that races the first batch of a field that it depends on, or a drop, runs again, and is 503 after 8 runs. A partial answer with such names reads the known fields twice. A node looks through its shards' field names when a query names one that they lack. Replies between query nodes say more, within `shardlog-rpc/6`

**How it showed.** By reading, and then in a test that puts a batch, or a drop and a batch, before each of a statement's snapshots in turn. `SELECT sum(d.n) FROM d` summed `n`, with no warning, at a position where the field `"d.n"` was known.
`count(*) … WHERE coalesce(n, '0') < 3` gave 0 where 1 was right. A composite statement went wrong the other way: it took a type from a batch that came after its held snapshots.
And `userId`, unquoted, was NULL with a warning, and not an error, if the dataset was dropped and made again just after the scan.

**Cause.** The known fields came from a read of their own, before the scan or after it, and nothing tied that read to the scan's snapshots.

**Fix.** Each node reports, from the snapshots that it scanned, the types of the fields on which the decision rests (`Plan.Deciding`). The answer stands only if those lead to the same decision, and its warnings come from them.
Otherwise the statement runs again by those types. Reading the fields again after the scan would not do: a drop can take them back to what they were, and held snapshots are older than any new read.
Nodes also report whether a field that they lack differs only in case from one that they have.

A partial answer's decision is checked against the shards that it read together with a second read of all shards' fields, since it has no position in the others.
