package backup

// # A backup's objects
//
// In a folder each is a file; in S3 each is also wrapped as a blob (package blobs3). Every object is its content and
// then 32 bytes: the SHA-256 of its name, a zero byte and the content. None is ever changed, except that a damaged
// block is overwritten with its right bytes. No name is put again once it has been removed, since a removal that timed
// out may still take effect later.
//
//   - `manifests/NUMBER`: JSON: `version` (1), the `cluster_version` that a build must speak to restore it, the run's
//     name, the cluster's id (followed by its `copy`, if any), admin token and shape, and each shard's position.
//     From cluster version 3 it has `admin_token_hashes` in place of the token.
//     `place` names the destination, and `noted` is the number of its last note in the control log (package control),
//     which failed runs raise too. `noted_run` is the latest run there whose name that log took. With `rewind_to`, a
//     restore takes later stamps back to that time. It is written last, and removed first.
//   - `states/RUN-SHARD`: The shard's snapshot (package shard), with its keys, rules and dashboards. A run that takes
//     it again, or brings it forward to its cut, writes `states/RUN-SHARD_N`. The manifest then has `revisions`, with
//     each shard's last N or else 0. From cluster version 3, a state of over 224 MiB goes on in objects whose names
//     have `_part1`, `_part2`, … added, and the manifest's `more_parts` counts those by shard.
//   - `states/RUN-control`: The control log's snapshot (package control), taken after all the shards'.
//   - `closing/RUN`: Empty. It is written just before the manifest, and removed once that has its number.
//   - `blocks/SHARD/ERA-ID`: A block (package block). Backups share these. The states say which are needed.
//   - `pruned/NUMBER`: Empty. The backups up to that number have been pruned, even if a manifest of theirs is there,
//     as after a `PUT` that S3 carried out late. It is written before they are removed. The highest counts, and the
//     others are removed. Earlier builds ignore it.
//   - `leases/RUN-TIME`: JSON: the host, process and time of a run that is under way.
//
// The snapshots are stored as they were taken. A restore makes them agree (`internal/shard/rollback_restore.go`).
