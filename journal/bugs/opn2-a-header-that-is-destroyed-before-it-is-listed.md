# OPN2: A start drops a copy whose header is destroyed before it is listed

- Status: fixed for one damaged byte, and for any copy that is listed. Open for the rest
- Kind: lost data
- Found by: a model's review of [OPN1](opn1-an-open-segment-drops-damaged-copies.md)'s fix
- Test: `TestOneDamagedByteOfAHeaderCostsNoChunk` and `TestAListedCopyIsReadAndReplacedWhateverItsHeaderHas` in internal/blob/volume. `TestACopyThatIsNotListedYetOutlivesItsHeader` is expected to fail
- Cost: every node that has a large blob keeps a manifest

**How it shows.** The header of a copy is damaged, which is its name and 17 bytes more, and the node starts again. The copy is gone, though its chunks were intact. Events are lost only if no other copy has those chunks.

**Cause.** The header was the only place that named the copy, until a table of contents or the manifest listed it. A node with under 1,000 large blobs had no manifest, so one flipped bit could cost a large copy of any age. And a read of a whole copy failed for its header alone, so a blob of one chunk could not be read even if it was listed.

**Fixes.**

- Where a record should begin, a start needs no magic, and corrects any one other byte by the header's CRC.
- The manifest lists every large blob, within a second.
- A read goes by the table and the data alone. The scrub and a repeated put still look at the header, so that the copy is replaced.

**What is left.** Two or more bytes of a header are damaged, other than its magic, while nothing lists the copy. That lasts about 30 s for a small blob and a second for a large one. It lasts longer on a nearly full disk, or if a power cut loses the list, which is never synced.

It was first called a limit, since the node can't tell such bytes from a deleted blob's, which it must erase. The review refused that: the log and the peers have the name.

| Option | Why it was not built |
| --- | --- |
| Believe a header whose CRC fails, if a chunk verifies under its name | It covers damage to the CRC and the sum, but not to the name or the size. In a segment it would also let data that looks like a record pass for one, once a power cut has lost the page before it |
| Keep nameless bytes, and try the names that readers and peers ask for | Most power cuts leave such bytes, and they may be a deleted blob's. They would hold up erasure until the node had heard every name that it should have |

**An attempt.** 04680e36 ends each batch with a second copy of its headers, under the same fsync, and the next commit removes that. The expected failure then passed. `TestSurvivorsAreMovedOnce` failed, since those bytes count as dead space in every segment, and so did the pin on the format. It also leaves out large blobs. It was removed because it changes the layout of every write, and there was no time to review it, measure it or run it against c1638c7. Nothing showed that the idea can't work, so it is the next step.

A sector that is lost whole usually takes the checksum table with the header, and then none of these helps.
