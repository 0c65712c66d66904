package core

// # Record bodies
//
// The first byte is the kind. A shard's state is its last checkpoint and the records after it.
//
//   - 1 checkpoint: flags u8 (1 given up, 2 state in parts, 4 damaged, 8 uninitialized), epoch uv, vote uv, count uv
//     and that many *chunk references*, position before the tail uv, *entries*, *state*. With flag 2, the XXH3 of the
//     state (u64) stands in its place.
//   - 2 vote: epoch uv, vote uv, commit point uv, and if the replica has pledged, the holder's node id u64 and process
//     u32. A vote without those, or a checkpoint, names no holder, so a vote follows a checkpoint in the same batch
//     while one is named. Earlier builds ignore the two fields.
//   - 3 entries: position before them uv, commit point uv, *entries*. One that differs from the entry at its position
//     replaces that and all after it.
//   - 4 evicted: As 3, but committed and with verdicts. They leave memory, and are read from here.
//   - 5 chunk: As 4, but it means nothing until a checkpoint names it. One without entries is written to time an idle
//     disk.
//   - 6 state part: offset uv, bytes. The parts since the last at offset 0 are the state of a checkpoint with flag 2.
//     If they don't match its hash, the checkpoint is skipped, and the shard is damaged until its next.
//
//	entries          count uv | (kind u8 | epoch uv | stamp u64 | length uv, data | length uv, verdict)…
//	chunk reference  position before it uv | last position uv | file uv | offset sv | bytes uv
//	state            commit epoch uv | commit position uv | its stamp sv | trim point uv | members | parts u8
//	                 | if parts has 2, the origin: epoch uv, position uv | if parts has 1, hash of the verdicts u64 and the machine's snapshot
//	members          position uv | count uv | node id u64…
//
// An entry's kind is 1 for a client's record, 2 for the seal that opens an epoch, 3 for new voters (their ids), or 4
// for a trim (a position uv). A node's id is the XXH3 of its name with the lowest bit set. The upper 32 bits of an
// epoch are its generation, which is zero until an operator accepts a loss. From then on a state has an origin: the
// last entry of the copy that its generation began with.
//
// From cluster version 3, voters may be a joint configuration, in entries, states and messages alike. The ids of the
// voter that leaves and of the one that replaces it, which is last, then have their lowest bit cleared.
