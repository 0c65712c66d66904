package wal

// # The log's files
//
// A log node's folder holds one write-ahead log for all its shards: files named `%016x.wal`, numbered from 1 without
// gaps. A new file is begun at 32 MiB, at every start, and at the start of a rewrite. Files are removed oldest first.
// Fixed-width numbers are little-endian, `uv` is an unsigned varint, `sv` a signed one, and checksums are CRC-32C.
//
// # Batches and records
//
// A file is a run of batches. Each is one write and one fsync, and the next is not written until that has returned.
//
//	batch   "SLW1" | file number u64 | own offset u64 | length of the previous file u64 | body bytes u64 | owner u64 | checksum of these u32 | record…
//	record  body bytes u32 | shard u32 | checksum of the body u32 | checksum of these three u32 | body
//
// The owner is the XXH3 of the cluster's id. After each fsync an empty batch is written behind the last, as a
// *receipt*. The next batch overwrites it.
//
//   - A bad batch with no header behind it: Torn: its fsync never returned. The whole batch is ignored.
//   - A bad record body, with a header behind: Damage. That shard is damaged, until its next checkpoint.
//   - A bad record header or batch header, a gap in the numbers, or a file shorter than its successor says: Damage.
//     Every shard is damaged, until its next checkpoint.
//   - A file without a batch, other than the one after the last that has any: Damage: no crash leaves that. Every
//     shard is damaged, until its next checkpoint. The files stay until a rewrite.
//   - A checkpoint that names a chunk that was not read intact: Damage. That shard has a gap.
//   - No checkpoint for a shard: Wiped, or never held. That shard is uninitialized, never empty.
//   - Another owner, or an unknown kind of record: Not ours to read. The node does not start.
//
// Losing the newest file, or the end of it, looks like an old copy of the disk, and is handled like one.
//
// # The reserve
//
// From cluster version 4 the folder also has the file `RESERVE`, made of pages of 4 KiB. A free page is all zeros. Bytes that
// find no room in their own file go into pages, which are synced along with that file:
//
//	page    "SLR1" | file number u64 | offset in that file u64 | checksum of these u32 | 4,072 bytes of that file
//
// A page stands in for its file's bytes from its offset on, up to that file's next page. A file is as long as its own bytes or its
// last page reach, and reads as zeros where it has neither. So a page that is lost shows as any other damage or lost end does.
// A page is zeroed once its file's removal is durable, or at the next start, as is one whose header is not intact.
