# OPN2: A start drops a copy whose header is destroyed before it is listed

- Status: fixed
- Kind: lost data
- Found by: a model's review of [OPN1](opn1-an-open-segment-drops-damaged-copies.md)'s fix
- Test: `TestACopyThatIsNotListedYetOutlivesItsHeader` and the rest of echo_test.go, `TestOneDamagedByteOfAHeaderCostsNoChunk` and `TestAListedCopyIsReadAndReplacedWhateverItsHeaderHas`, all in internal/blob/volume
- Cost: each copy takes 21 bytes more, and its name's, with no further write or fsync. Every node that has a large blob keeps a manifest

**How it shows.** The header of a copy is damaged, which is its name and 17 bytes more, and the node starts again. The copy is gone, though its chunks were intact. Events are lost only if no other copy has those chunks.

**Cause.** The header was the only place that named the copy, until a table of contents or the manifest listed it. Those are never synced, and a nearly full disk does without. A node with under 1,000 large blobs had no manifest, so one flipped bit could cost a large copy of any age. And a read of a whole copy failed for its header alone, so a blob of one chunk could not be read even if it was listed.

**The first fixes.** A start corrects any one byte of a header by its CRC, which still guards the files of earlier builds. The manifest lists every large blob, within a second. A read goes by the checksum table and the data alone, while the scrub and a repeated put still look at the header, so that the copy is replaced. That left two or more damaged bytes, while nothing listed the copy.

**The rule.** A copy is named on both sides of its data before it is acknowledged. Each batch ends with an *echo* of each of its headers, and a large blob's file ends with its own. One run of damage that takes both names has passed over all of the data.

- **Echoes are at the end of the batch,** and not behind each record, because records lie on the disk as they do in their request, so that a direct write need not copy them.
- **Each has its own CRC and its record's offset,** so one that is damaged costs no other. An exact copy of the header would have been simpler. But a header's CRC starts from its offset, and two offsets that differ in one byte look like one damaged byte of the size, which a start would have "corrected".
- **An echo counts as part of its copy.** The first attempt counted it as dead space, and a disk that is short of room would have rewritten segments of small copies without end.
- **Freeing a segment in place steps around the echoes of live copies,** since a full disk may have no table.
- **No cluster version is needed.** A table lists the echoes as a gap, their magic is not a record's, and they hold nothing that erasure must remove. Hosts of this build wrote small and large blobs before `finalize`, and were killed or stopped. The real fe104f07 then read all events, and left no sampled byte of any block once the datasets were dropped.

| Other option | Why it was not built |
| --- | --- |
| Believe a header whose CRC fails, if a chunk verifies under its name | It covers damage to the CRC and the sum, but not to the name or the size |
| Keep nameless bytes, and try the names that readers and peers ask for | Most power cuts leave such bytes, and they may be a deleted blob's. They would hold up erasure until the node had heard every name that it should have |
| Sync the table with each batch | It doubles the fsyncs, and needs room for a second file |

**What a put costs.** `go run ./bench/blobbench -parts small,large -rounds 1 -duration 3s`, old and new in turn, on three cores and a disk that others were using. No difference shows above the noise. One run of each build met a stall of the disk.

| | Without echoes | With |
| --- | --- | --- |
| Puts of 30 KB to a CPU-second, at 1,500 a second | 2646, 2689, 2792 | 2734, 2668, 2932 |
| Their median, ms | 9.7, 10.5, 12.0 | 9.9, 10.2, 9.8 |
| The same at 5,000 a second | 4726, 5317, 4903 | 5059, 5547, 4987 |
| Their median, ms | 15.8, 14.6, 14.8 | 14.0, 665.3, 15.3 |
| Large puts, MB/s | 805, 817, 812 | 858, 975, 870 |

**What it does not cover.** These are not claimed as limits, since the log still has the name.

- A copy is lost on one disk if its header, its echo and any list are all destroyed, which takes separate faults.
- A copy that an earlier build wrote has no echo until it is moved. A start lists the large ones, and rewrites a segment that has no table.
- A file system without holes frees a full disk by shortening a segment, which may cut off the echoes of the copies that are moved next.
- A chunk is of no use without its entry in the checksum table, listed or not. A sector that is lost whole usually takes a small copy's table with its header.
