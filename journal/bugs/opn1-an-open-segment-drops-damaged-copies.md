# OPN1: A start after a kill drops the damaged copies in an open segment

- Status: fixed
- Kind: lost data
- Found by: a model's reading of [CUT1](cut1-a-shortened-segment-drops-damaged-copies.md)
- Test: `TestADamagedCopyInAnOpenSegmentOutlivesAKill`, `TestADamagedCopyThatIsNotListedYetOutlivesAKill` and doubtful_test.go in internal/blob/volume. doubtful_test.go in internal/blob/blobserver
- Cost: a segment that stays open and grows has its table of contents written every 30 s. A torn write with an intact chunk stays until it is replaced or collected as an orphan, and a drain waits for that

**How it shows.** A copy in the segment that a blob node appends to is damaged, and the node is killed. The copy is then gone, with its intact chunks. Events are lost only if the other copies are damaged too.

**Cause.** Only a closed segment had a table of contents, and a scan takes a record that fails its checks for a torn write. KN16 calls that a limit, since the disk has the same bytes in both cases. But a quiet node's segment stays open for days, and nothing kept the node from noting which records it had synced.

**The first fix.** The table is also written for an open segment, and a start scans only what lies beyond it. No format has changed: c1638c7 scans the whole of a segment that is longer than its table. The table is still not synced, and a disk that is nearly full does without.

**Rejected.** Keeping every record whose header is whole would report damage after each power cut, for writes that nobody was told of. A later intact record is no proof either, since the pages of one batch reach the disk in any order, and a batch has no bound or mark.

**What that left.** A copy that no table listed was still dropped. That is usually one of the last half minute, but a power cut can lose the table, and a nearly full disk has none. It was first put under [KN16](kn16-most-of-a-blobs-copies.md#the-rest)'s limit. A model's review refused that: a node can't tell the two histories apart, but it need not, since setting the record aside is right in both.

**An attempt.** `scan` kept each record whose header is whole, flagged as damaged if its data failed. The expected failure then passed, and so did all tests of `volume` and `blobserver`. It was not kept. By reading, a write that a power cut tore on every node would then be a damaged copy with no source, and its nodes would call themselves degraded and impaired until it was collected as an orphan. No test showed that, and the fault checker was not run on it. The fix needs a third state: a copy that can be read in pieces, but that counts neither as held nor as damage.

**The fix.** A start keeps every record of which any chunk verifies. One that no table lists, and that does not verify whole, is *doubtful* (volume/doubtful.go). To readers, peers and the search for orphans it is a damaged copy, so no message has changed, and repair, mending, deletes and erasure needed no new case. Only the tallies leave it out, and with them `status`, readiness and the word `impaired`.

- **The state has no place on the disk.** A killed node's segment is rewritten at once, and the new segment's table would have made the record plain damage at the second start. So doubtful records move to segments that never get a table. c1638c7 scans such a segment, drops the record and erases its bytes, as it always did. Listing the record as a gap was rejected, since c1638c7 would then never erase it.
- **A torn move or repair now leaves two damaged records of one name.** The start used to take whichever it read second, which with torn records would have been a new loss. It now keeps the one with more intact chunks, and first writes the other's into it.
- **A record that a file's end cuts in two** keeps its first chunks too. [CUT1](cut1-a-shortened-segment-drops-damaged-copies.md) dropped it.

A damaged header is [a case of its own](opn2-a-header-that-is-destroyed-before-it-is-listed.md).
