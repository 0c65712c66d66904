# OPN1: A start after a kill drops the damaged copies in an open segment

- Status: open for a copy that no table lists yet
- Kind: lost data
- Found by: a model's reading of [CUT1](cut1-a-shortened-segment-drops-damaged-copies.md)
- Test: `TestADamagedCopyInAnOpenSegmentOutlivesAKill` in internal/blob/volume. `TestADamagedCopyThatIsNotListedYetOutlivesAKill` is expected to fail
- Cost: a segment that stays open and grows has its table of contents written every 30 s

**How it shows.** A copy in the segment that a blob node appends to is damaged, and the node is killed. The copy is then gone, with its intact chunks. Events are lost only if the other copies are damaged too.

**Cause.** Only a closed segment had a table of contents, and a scan takes a record that fails its checks for a torn write. KN16 calls that a limit, since the disk has the same bytes in both cases. But a quiet node's segment stays open for days, and nothing kept the node from noting which records it had synced.

**Fix.** The table is also written for an open segment, and a start scans only what lies beyond it. No format has changed: c1638c7 scans the whole of a segment that is longer than its table. The table is still not synced, and a disk that is nearly full does without.

**Rejected.** Keeping every record whose header is whole would report damage after each power cut, for writes that nobody was told of. A later intact record is no proof either, since the pages of one batch reach the disk in any order, and a batch has no bound or mark.

**What is left.** A copy that no table lists is still dropped. That is usually one of the last half minute, but a power cut can lose the table, and a nearly full disk has none. It was first put under [KN16](kn16-most-of-a-blobs-copies.md#the-rest)'s limit. A model's review refused that: a node can't tell the two histories apart, but it need not, since setting the record aside is right in both.

**An attempt.** `scan` kept each record whose header is whole, flagged as damaged if its data failed. The expected failure then passed, and so did all tests of `volume` and `blobserver`. It was not kept. By reading, a write that a power cut tore on every node would then be a damaged copy with no source, and its nodes would call themselves degraded and impaired until it was collected as an orphan. No test showed that, and the fault checker was not run on it. The fix needs a third state: a copy that can be read in pieces, but that counts neither as held nor as damage.
