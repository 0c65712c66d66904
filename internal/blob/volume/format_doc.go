package volume

// # A blob node's folder
//
// The folder is flat, and no object's name is ever part of a file name. Integers are low byte first. CRC is CRC-32C.
// `ID` is 16 random hex digits, and its *seed* is its two 32-bit halves XORed. Other files are ignored.
//
//   - `IDENTITY`: A line with the format number (1), the cluster and the node; a line with its CRC. If it is damaged
//     or lost: The node counts as empty until its peers have refilled it. An intact one that differs stops the node.
//   - `CLAIMS`, from cluster version 3: A line with the last claim on the store of each of the latest 12 runs (package
//     fence), as `TIME-RUN` in hex; a line with its CRC; zeros up to 512 bytes. If it is damaged or lost: The node knows
//     of no claim until the next.
//   - `ARRIVALS`: Laid out likewise, the oldest era among the names that were put lately, in decimal; fsynced before
//     the put. If it is damaged or lost: A late upload may wait for the search of the whole store.
//   - `BALLAST`: Up to 2 MiB of zeros, given up when the disk has no byte free. If it is lost: It is made again.
//   - `ID.obj`: One record and its echo, for an object of 1 MiB or more. If it is damaged or lost: That copy is repaired.
//   - `MANIFEST`: An entry for each `.obj` file: `ID 8 | size | sum | name length | name | CRC of
//     these`; never fsynced. If it is damaged or lost: The headers of the files that it lacks are read at start.
//     Entries for files that are gone are ignored.
//   - `SCRUB`: The name at which the scrub goes on, up to a newline if there is one; never fsynced. If it is damaged
//     or lost: The scrub begins elsewhere.
//   - `DELETES`: While a peer is away, the XXH3-128 of each deleted name, low half first; never fsynced. If it is
//     damaged or lost: A node that missed those deletes brings the objects back, and they are deleted again.
//     After an accepted loss it also has the hash of "\x00after N", where N is the control state's `deletes_from`.
//     Without that, it and the `DELETES.N` are void, and are removed.
//   - `DELETES.N`: Earlier hashes of that kind, which memory has no room for, sorted by their bytes; written as
//     `DELETES.new`, fsynced and renamed. If it is damaged or lost: Likewise. Earlier builds ignore these files.
//   - `ID.tmp`: An `ID.obj` that is not yet fsynced. If it is damaged or lost: Removed at start.
//   - `ID.seg`: Batches of records, each followed by its echoes, until it passes 32 MiB. Zeros may fill the rest of a
//     4 KiB page after either. If it is damaged or lost: The copies that were hit are repaired.
//   - `ID.toc`: The table of contents of a closed segment, or of an open one's beginning; never fsynced. If it is
//     damaged or lost: The segment is scanned, and later rewritten.
//   - `ID.del`: The segment's dead records; fsynced within a second. If it is damaged or lost: Those objects come
//     back, and are deleted again.
//
// # Record
//
//	b1 6f 62 31 | header CRC 4 | size 4 | sum 4 | name length 1 | name | checksum table | data
//
//   - The header CRC covers `size` to `name`, and starts from the seed plus the record's offset. So data that looks
//     like a record never passes for one.
//     Where a record should begin, a start also uses that CRC to correct one damaged byte.
//   - The table has a 4-byte CRC for each 8 KiB of data. Each starts from the low half of the name's XXH3 plus the
//     chunk's offset in the object. The client makes it, and the reader checks it.
//   - `sum` is the low half of the table's XXH3, seeded with `size`. Nodes compare copies by it.
//
// # Echo
//
//	b1 6f 62 32 | CRC 4 | the record's offset 4 | size 4 | sum 4 | name length 1 | name
//
// The CRC covers all that follows it, and starts from the seed. A start uses an echo for a record that no list has, and
// whose header is damaged. An echo has nothing that a header lacks, so it stays when its record is erased. Echoes are
// written at any cluster version. Earlier builds wrote none, and pass over them.
//
// # Table of contents
//
// `size | sum | name length | name` for each record in order, then a CRC of all that, from the seed. An entry with no
// name stands for `size` bytes of echoes and zeros. In whatever part of the segment it does not cover, the node searches
// for headers and echoes, keeps the records of which any chunk verifies, and fsyncs the file. One that does not
// verify whole is doubtful, and is only ever moved to a segment that has no table. Earlier builds drop and erase it.
//
// # Dead records
//
//	offset 4 | length 4 | CRC 4
//
// Each entry gives the place of a dead record's table and data; its CRC starts from the seed. An entry of offset and
// length 0 says that all before it read as zeros: they are holes, or were overwritten where the file system has none.
// Damaged entries are skipped. On a full disk, the headers and echoes of dead and moved records may become holes too.
// Without holes the segment is shortened instead, and entries beyond its end are ignored.
//
// # Order of writes
//
//   - A segment's name is durable before its first record is written. A record is fsynced before it is acknowledged or
//     served.
//   - After a failed write or fsync, the segment is cut back to its last good fsync and never appended to again.
//   - A moved record is durable in its new segment before the old one is removed or becomes a hole. If a crash leaves
//     both, an intact one is kept, or else one that is first given the other's intact chunks. While the disk fails to
//     read either, the second segment counts as unreadable, and is tried again.
//   - A segment is removed before its `.toc` and `.del`. One of those without a segment is removed at start.
