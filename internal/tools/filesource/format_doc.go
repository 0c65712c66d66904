package filesource

// # Files' sources
//
// A file's offsets count its events. An event's *content* is `eventfile.Event.Raw`: its JSON or its line as written,
// or a CSV row's cells joined by the byte 0xff, which in the first row follow the columns' names. The *sum* of some
// events is the first 16 bytes of the SHA-256 of each one's content and then its length (4 bytes).
//
//   - `shardlog-send:SUM.N`, with the sum of the first 16 events, or of all that the file had when it was first sent.
//     N is the first unused number: The digest of the events up to `next`.
//   - `shardlog-send:SUM.N.sample`. It has no events: The sample of the whole file, written before its batches.
//   - `shardlog-send:path.HASH`, with the SHA-256 of the absolute path. It has no events: The source that was last
//     sent from there. Once that is complete, a space and the whole file's sum, and for a table or a short file
//     without times a space and its modification time in ns. Until then, after --again or
//     --allow-overlap, a space, a plus and the number of its events.
//   - `shardlog-send:SUM.N.outline.I`, from 0 on. They have no events: The pages of the file's outline.
//   - `shardlog-send:SUM.N.opening`, only for a file whose events recur. It has no events: The file's opening.
//   - `shardlog-send:SUM.N.typing`, only for a CSV that was sent with --text or --decimal. It has no events: Those
//     flags, percent-encoded and with spaces between them, as many as fit.
//
// A file's source whose metadata is `withdrawn` has no events, and only uses up its N.
//
// A digest is `version (1) | sum (16) | length of the last event (4) | the 6 highest XXH3-64s of single events (8
// each) | the start of the sum of the first 1, 2, 4, … events (4 each, lowest bit set)`. A sample is `sample1:` and
// then `SUM (16) | N (4) | the digest's first prefix (4) | floor (8) | up to 38 marks (4 each)`. It has a mark for
// each distinct event whose XXH3-64 is at least the floor, lowest first: that hash plus 0x9e3779b2 for each time that
// the event occurs, with the lowest bit set. Both are little-endian, without their trailing zero bytes, in unpadded
// base64url. Sums and hashes elsewhere are hexadecimal.
//
// A replacement's origin is `origin1:` and its files, with commas between them. Each is, with spaces between them and
// none at the end: `SUM (16) | N (4) | events (4) | modification time (8) | HASH (32)`, packed as a sample is; its digest;
// its sample or nothing; its typing. N is random, and at least 2^30. Once the file has grown, `send` starts
// that source with an empty batch up to its events. While the origin is in force, the note of the file's path ends in `.N`.
// Files that don't fit follow as one more entry: `+` and then, in unpadded base64url, for each `events (4) | the start of its
// sum (8) | the low bytes of the XXH3-64 of its path, a space and its modification time (4)`. A last entry `!` says that even those did not fit.
//
// An opening is `sample2:opening:` and then, packed as a sample is, `SUM (16) | N (4) | kinds (160)`. Those are the
// first events' XXH3-64s modulo 255, plus one.
//
// A page is `sample2:` and then, in unpadded base64url, `SUM (16) | N (uvarint)` and landmarks. A landmark describes a run of
// 2^scale events: `its end less that of the page's last landmark (uvarint) | scale + 16 × strength (1) | hash (6)`. The
// hash is the low bytes of the polynomial of its events' XXH3-64s that `roller` computes. One of strength 2 is followed by
// `lead (2)`: that hash for the 16 events up to its end, with the lowest bit set, or zero if there are fewer.
