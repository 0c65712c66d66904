package shard

// # Shard records and checkpoints
//
// Each layout is one function that both writes and reads it, in `format_records.go` and `format_state.go`: fields in
// order, integers as varints, lists and strings behind their length, maps sorted by key. The log and the blob service
// add the checksums.
//
// A record is `version (1) | kind | fields`. A reader that meets a version or kind that it does not know stops serving
// the shard. It never skips one. The sequencer refuses such a record before ordering it.
//
// Each record's type states its effect and its outcomes.
//
// # Sections
//
// A record, a verdict or a state may end with optional sections, each `tag | content`, by rising tag (package codec).
// One that is absent takes no bytes, so what an earlier build wrote still reads, and a state that uses nothing new
// keeps its digest. An unknown tag stops the reader, as an unknown kind does. Old records must replay to the state
// that they always did, so a new rule takes effect only through a record with a new kind or section.
//
//   - 1, in catalog: For each dataset that has sections: its name, those sections, and a zero.
//   - 2, in Configure, Adopt, Open, dataset: `erase_within`, unless it was never set.
//   - 3, in Expire, Reexpire, dataset: Nothing. Fields stay known when the last block goes. A Delete with tag 6 has
//     this effect too.
//   - 4, in Delete: Nothing. The dataset is being dropped, so its fields are forgotten.
//   - 5, in Narrow: The fields of the shards that leave the read set, which the home shard takes over.
//   - 6, in Delete, verdict, dataset, key table: A delete's SQL dialect and resolved names. Without it, the dialect is
//     0. The verdict on a repeat has the first try's.
//   - 7, in dataset: Deletes that no live block needs, until the blocks that had their rows are collected.
//   - 8, in snapshot: As tag 1, for the datasets' key tables.
//   - 9, in dataset: The position of the last Hasten.
//   - 10, in catalog: The last record that dropped a delete's text, so that log nodes know to rewrite their files.
//   - 12, in dataset: For each block, where its deletion vector is and which deletes it covers.
//   - 13, in dataset: For each delete, the position of its announcement.
//   - 14, in dataset: The announcement that no delete has taken yet.
//   - 15, in Delete, Configure, PutRule, PutSilence, PutDashboard: Who called. With it the shard adds an entry to the
//     dataset's or the tenant's audit trail.
//   - 16, in snapshot: The datasets' audit trails, laid out in `audit.go`.
//   - 17, in Evaluation: Nothing. It is refused when the tenant has no room, where without it undelivered changes are
//     dropped.
//   - 18, in snapshot: The positions that the shard has lost, and its round of reconciliation.
//   - 19, in dataset: Its slices.
//   - 20, in Open: Where its page of keys begins. Every taker has those before it.
//   - 21, in snapshot: The datasets that were taken from a lost checkpoint, and the parts of one that have come in
//     this round.
//   - 22, in Reconcile, snapshot: The positions that home shards have lost. A copy of a delete from one of them is
//     void.
//   - 23, in Configure, Delete, PutRule, PutDashboard, snapshot: The call's date, target and key. The snapshot has
//     what is remembered of targets and keys, laid out in `calls.go`. Without it a record is never late.
//   - 24, in Data: Each batch's date.
//   - 25, in Configure, Adopt, Open, Reconcile, dataset; Delete: The version at which the last drop began, whether it
//     is unfinished, and its caller. In a Delete, the version of the drop that it belongs to.
//   - 26, in Open, key table: The giver's stamp.
//   - 27, in Reconcile, Open, key table: The latest time from which a key that a salvage or a backup did without would
//     have been kept. Unknown keys that may be that old are refused.
//   - 28, in Data, Compaction, Checkpoint; snapshot: The version of the list of members by which the blobs were put,
//     unless it is zero. In a snapshot, the version that is required.
//   - 29, in snapshot: The time of the last recovery, the eras whose orphans it spares, and what tells of an erasure
//     since, laid out in `rollback_v1.go`.
//   - 30, in Configure, Delete, PutRule, PutDashboard, NoteCall: A position that the shard had reached while the try
//     was alive. An arrival from up to there that lies beyond the try's life is forgotten.
//   - 31, in Delete: In a copy, the version of the last drop before the delete. The copy is void in a shard that knows
//     of a later one. In the home shard it is the last drop that had ended when the delete was checked, and has no
//     effect.
//   - 32, in Data; Delete; Configure, PutRule, PutDashboard, NoteCall; snapshot: The whole hash of what was sent under
//     a key. Data has each batch's tail. In a Delete it is empty, and gives the receipt a tail. A call has all 32
//     bytes, and the snapshot has those by key. A call that is remembered without them is compared by its XXH3-64.
//   - 33, in Configure, PutRule, PutDashboard, NoteCall: The name under which calls of this content are remembered,
//     and for a try without a key its baseline: a position, a time, and whether it was held up. It is void if an
//     identical call may be its repeat.
//   - 34, in Configure, Adopt, Open, Reconcile, dataset: The key of the last drop's call.
//   - 35, in Configure, Adopt, Open, Reconcile, dataset: The times up to which the home may have lost the keys of
//     deletes, and of drops, that later events have outlived.
//   - 36, in Reconcile: Whether the shard's part predates the last drop and is cleared, whether the home takes that
//     drop's key, and the origin up to which a salvaged part takes no copies of deletes.
//   - 37, in Delete: Nothing. The copy is remembered by its caller's key too, and has no effect if the shard has that
//     key from an origin that the home has lost.
//   - 39, in Delete: A position of the home shard. A new delete is void (`Busy`) if the shard remembers another of the
//     dataset above it.
//   - 44, wherever settings are: Nothing. The retention is held after an accepted loss, and no Expire or Reexpire
//     takes effect.
//   - 45, in Expire, Reexpire: Nothing. The record is void in a shard that has lost records and is not reconciled yet.
//   - 46, in Spare; Delete; snapshot; a dataset's keys: In a Spare nothing: the shard lists the recovery, and awaits a
//     Cleared for each retired delete. The snapshot has that list, with restores. A dataset has the time of the last
//     of them that a batch has followed. A Delete has a time, and is void (`Stale`) if the dataset's is no earlier and
//     it has blocks.
//   - 47, wherever settings are: The time of a delete or a drop that outlived lost batches. A batch under an unknown
//     UUIDv7 key up to then is void.
//   - 48, in snapshot: A flag that retired deletes await a Cleared, and the sum of those so far, laid out as one.
//   - 50, in Narrow: The version of the settings that it was decided on. It is void under any other, and during a
//     drop.
//   - 51, in Data; dataset, from version 4: Nothing, and the block has marks; a flag for each block that may.
//   - 52, in Compaction; dataset, from version 4: Uploads that have the marks of the deleted rows which it drops; the
//     tombstones. Those, StripTombstones (102) and EndTombstones (103) are laid out in `tombstones.go`.
//   - 53, in the answer to AskBlocks, from version 4: The time before which the key windows of deletes have ended.
//   - 54, in Delete, a replacement; Data; dataset, from version 5: Nothing, and the removal protects what it takes; the
//     home's position and version by which samples were screened; the last delete and the recent removals. Those,
//     NoteSamples (104) and NarrowRemoval (107) are laid out in `protection.go`.
//   - 55, in Compaction; Delete; dataset, from version 5: The history of the last output; the times at which a repeat
//     matches nothing; the events that senders have repeated since a rollback. Those, NoteRepeated (105) and
//     ForgetRepeated (106) are laid out in `rollback_repeated.go`.
//   - 56, in StripTombstones, from version 5: Nothing, and its inputs are stripped already.
//   - 57, in dataset, from version 5: For each tombstone, the position above which deletes waited for its expired block, or zero.
//   - 59, in NoteSamples; dataset, from version 5: The bounds on the keys of samples that the home does not list.
//   - 60, in Configure, PutRule, PutDashboard, NoteCall: The bits of what the call sets (existence, partitions,
//     retention, autoscale, erase_within, equal_requests, derived, weight; all for a drop, a rule or a dashboard), and
//     how far a wait for calls without a key has moved its date.
//   - 61, in NoteCall: A position. The call counts as a change, and is void (`Stale`) if its target has been changed
//     above that position.
//   - 70, in Spare; snapshot: In a Spare nothing: the shard notes whose each erasure is. The snapshot has a flag, and
//     the datasets in which one has ended the collection hold. That list is ignored, and written empty.
//   - 71, in Delete: Nothing. If it has no key and inherits an earlier delete's span, the home shard remembers that
//     span for this one's life too.
//   - 72, wherever settings are: Nothing. A Data record whose keys are new is void (`Busy`), unless the settings are
//     those of an unfinished drop whose delete the shard has.
//   - 73, in Checkpoint, catalog; a checkpoint's trailer, from version 4: The receipt files that the checkpoint needs. It is
//     void (`Stale`) if an earlier one of them has been given up. For each dataset, the parts of files that come before
//     its receipts, and the position above which they are complete together. See `receipt_files.go`.
//   - 80, in Delete, Configure; Data; snapshot: The epoch that the request named. In Data a flag follows: all batches
//     named it. Otherwise no row matches the deletes up to the position and the settings' version that come next. The
//     snapshot has the epoch and its period, laid out in `rollback_epoch.go`. During that, a new delete, drop or batch
//     without this is void (`EpochRequired`).
//   - 81, in Reconcile, key table: In the home, how many shards a rollback found the dataset on.
//   - 82, in catalog: Collection holds: two eras and a position each.
//   - 83, in snapshot: The position of each dataset's last NoteRemoval.
//   - 90, in snapshot: Service: its total, the last tick's stamp and witnessed time, and up to 32 periods of stamps.
//   - 91, in Data, AbortKey, Release, Expire, Reexpire, ExpireSources: The sender's witnessed time. From the first
//     Heartbeat, or Data, AbortKey or Release with this, keys age by service.
//   - 92, wherever settings are: Nothing: `equal_requests` is `keep`.
//   - 100, in Evaluation, PutRule: Empty. The ends that the record makes carry their starts.
//   - 101, in Delivered: A duration and a time. The ends among the changes stay owed for that long, from that time or
//     the record's, whichever is later.
//   - 102, in Collected: Empty. The retired deletes stay.
//   - 103, in dataset: The names that are in doubt.
//   - 110, in Data; dataset: For each batch, whether it has offsets, and those. The record is void unless each is its
//     source's next. The dataset has its sources, and when a drop last took any, laid out in `format_sources.go`.
//   - 120, in snapshot: For each tenant that has any: its silences, for each rule whether its being unknown is
//     silenced, and its audit trail.
//   - 121, in Evaluation: Empty. The ends of alerts carry their values.
//   - 122, in Evaluation: Empty. A notice was sent, so no silence applies.
//   - 123, in PutRule: When a paused rule resumed. Its pending alerts wait from then.
//   - 124, wherever settings are: The derived fields as a JSON object, and the name of the weight. Either may be
//     empty.
//   - 125, in Data; verdict; wherever settings are: The caller of a replacement, and then its call's sections. In a
//     verdict nothing: the record began a generation. In settings, their generation. In a Delete, from version 3, the
//     generation from which it is void (`NoDataset`).
//   - 126, in dataset: The latest generation that took blocks from this shard.
//   - 140, among a replacement's sections: Nothing. It is void (`Busy`) unless the dataset is fenced, and if it was held
//     up past a drop. It lifts the fence, which is tag 72, and voids the drops and deletes that are held up past it.
//     This and the next three are of cluster version 3.
//   - 141, in Data, Advance; TakeSources, ReconcileSources, dataset: For each batch with offsets, when its request
//     began to arrive, and the last end of its source that the writer knew of. For each source, when its last
//     incarnation ended. A batch or a ForgetSource that may have arrived by then is void.
//   - 142, in ForgetSource; TakeSources, dataset: In a ForgetSource nothing: the shard notes the source's end. Otherwise
//     the latest such ends, each a key and a time, and the time that stands for all earlier ones.
//     Such a ForgetSource is void if it was held up past the note of a refused one.
//   - 143, wherever settings are: How long other nodes leave the fence up. It goes with the fence.
//   - 170, in ExpireSources, from version 3: Nothing. It takes only those whose metadata begins with `sample2:`.
//   - 220, in PutRule: Empty. The targets that it removes await the ends of what holds. This and the next three are of
//     cluster version 3.
//   - 221, in Evaluation: A number that names this stretch of the rule's being unknown.
//   - 222, in Evaluation: Empty. Alerts are muted, so whatever begins is silenced.
//   - 223, in Evaluation: Empty. Other rules' backlogs count as at most three quarters of the limit.
//   - 224, in Evaluation, from version 3: Empty. It has no answer, and only ends alerts whose labels are to be erased.
//   - 225, in Evaluation, from version 3: Empty. It only gives alerts their latest values, which follow their flag 4.
//   - 226 and 227, in ForgetEnds, from version 3: Empty. They set and clear the rule's flag that people are to be told again
//     after a rollback. That is 2 among its flags in section 120, and 4 in a reply.
//   - 206, in PutRule, from version 4 as are the next four: Empty. The targets that it adds are to be told of what holds.
//   - 207, in Evaluation: The name of the rule's next stretch of being unknown. With it a rollback marks what holds as untold.
//   - 208, in Evaluation: Empty. Beside 224, it says that the alerts' events may remain.
//   - 209, in Delivered: The 16-byte keys of the resolves that PagerDuty is still owed.
//   - 210, in PurgeTenant: Empty. Deleted rules stay for the repeats and resolves that they owe.
//   - 233, in Evaluation, from version 4: The alerts that go on firing without their rows, with only their labels and lapses.
//   - 234, in Evaluation and PutRule, from version 5: Empty. An end has the mark of the targets that were not told of its beginning,
//     and a target that is listed again while it is owed something gets the flag 64.
//   - 102, in Salvage, from version 3 as are the next five: Nothing. The datasets keep their retired deletes.
//   - 150, in Data; snapshot, from version 4: Nothing, and it says that this version is active; the position of
//     the first record that said so. The record NoteFinalized (101) has no fields, and says the same.
//   - 160, in Delete; dataset; catalog; Resume, from version 4: A flag and the history from which blocks are spared; the history
//     of each block, and those two for each delete; the history of new blocks; nothing, and it sets that. A Compaction of
//     blocks of several histories is void (`Stale`).
//   - 161, in snapshot, from version 4: The gaps that restores have left, what datasets have regained of those, and the
//     histories that blocks are marked with, laid out in `rollback_lineage.go`.
//   - 162, in Reconcile; AskStrayReceipts; BeginEpoch and snapshot, from version 4: The key window and the keys of the deletes
//     that the home has lost; those keys; nothing, and the homes have been given them.
//   - 163, in HoldOrphans; catalog and AskRoutes, from version 4: Nothing, and the hold expires; for each hold, when its loss
//     was accepted, or zero. The record LiftHold (63) names a hold by its position.
//   - 164, in Collected, from version 4: The datasets whose retired deletes stay.
//   - 180, in Collected; catalog: Nothing. The text that it drops goes by the shortest erase_within; when that last was.
//   - 181, in Purge; catalog: Nothing. It is as 180, and the shard notes the tenant; each such tenant, and the time.
//   - 182, in AskRecentKeys; a checkpoint's trailer: Nothing; for each dataset, its calls' keys and its deletes' receipts.
//   - 183, among a replacement's sections; settings: Nothing; the block and the key of the latest that had it.
//   - 184, in Reconcile: A flag, and the fields of that block, which the home adds if it begins the generation.
//   - 185, in Data; Delete; dataset; key table, from version 3: The block's vintage, laid out in `rollback_replay.go`; the
//     epoch whose blocks the delete spares, and the time of its first answer; the epochs of each block and each delete; the stamp of
//     the last batch whose vintage was zero, and of the last such that found no block. A Compaction of blocks of several epochs
//     is void (`Stale`). Such a delete has a further receipt, with that epoch and time, and whether it was passed over.
//     In BeginEpoch and the state: the agreed time at which a loss's epoch began. In EndReplays: that at which the period ends.
//     In Resume: a flag, by which a dataset that has no such stamp takes that of its newest block.
//   - 186, wherever sources are, from version 3: For each, whether a loss has left it a gap, and what it has below that,
//     laid out in `source_gaps.go`. A batch also counts if it begins the lowest gap and ends within it.
//   - 191, among a replacement's sections; dataset; AskSource of the zero key, from version 3: Its origin; that and its
//     generation; that of the replacement in force.
//   - 192, wherever sources are but in AskSource, from version 3: For each, zero, or one more than the offset up to which
//     it may have dropped segments. Such a source keeps 32 of them.
//   - 195, in a snapshot; AskStrayReceipts; Reconcile, from version 3: By dataset, the latest replacements that have emptied
//     the shard, laid out in `rollback_tables.go`; one dataset's; those whose keys the home recalls.
//   - 205, in snapshot; key table, from version 3: The service of calls' keys; of a dataset's. It is laid out as 90,
//     lacks the time that Stall records took, and ends with the stamp until which the last of those is recent.
//   - 211, 212 and 213, in dataset, from version 4: Its summaries, laid out in `summaries.go`; their sets; and its wishes, both
//     laid out in `summary_sets.go`. The records 112 to 116 write them. A summary's blob is laid out in package summary,
//     and each of its removals is a blob that holds one block.
//   - 237, in key table, from version 3: The home's claims, laid out in `claims_table.go`. An event is named by the first
//     16 bytes of a SHA-256 of its id, its time and a hash of its values: see `internal/ingest/identity.go`. A claim
//     has its position, and the time that its events without one were given.
//   - 238, in key table, from version 3: Its thinned claims, laid out likewise.
//   - 240, in Data, from version 4: The block has marks. Its MarkCheck, and each batch's BatchMark: see `forgotten.go`.
//     A claim on marked events has a flag, its stamp and its events' times, and its record ends with the epoch.
//   - 241, in key table; AskHandover; Open, from version 4: The event times of the batches whose receipts may be gone, and of the others.
//   - 242, in key table, from version 4: The epoch for which those are complete, what stands for the forgotten claims,
//     the fence, and the position of the first block with marks.
//   - 243, in key table, from version 4: The room that young claims have passed.
//   - 244, in AbortKey, from version 4: The times of the request's events, which are saved under other keys.
//   - 245, in Data, Claim, NoteFinalized; snapshot, from version 5: The cluster version that the record was prepared for; the
//     highest of those. Such a record of an earlier version, or without the section, is void (`OldVersion`).
//   - 246, in Claim, from version 5: For each batch, the ids that its events had before that version, where those differ.
//
// # Deletion vectors
//
// A vector is `version (1) | block id | count | lists`, and a list is `ticket | count | rows`, each row as its gap
// from the one before. All are varints. A ticket is the position of a delete's announcement, or else of the delete. A
// list has the rows that its delete matches and no earlier one hides. The vectors of one search lie end to end in one
// blob, which is garbage once no live block uses it. A reader that can't read a vector searches the block instead.
//
// # Verdicts and checkpoints
//
// The log keeps a verdict with each record, and delivers both.
//
// A checkpoint is `version | shard | shard count | catalog`, as it stood at a Mark. Its digest is XXH3-128 of those
// bytes. Keys are not in it: they live in the log replicas' own snapshots. For a salvage, the blob may go on with a
// trailer that readers skip: `keys | length of keys (4 bytes, little-endian) | XXH3-128 of keys`. That has up to 8,192
// of the shard's latest receipts, by dataset, each list with the position above which it is complete
// (`checkpoint_keys.go`). From cluster version 4, most of them lie in receipt files, which the trailer names. Such a blob
// is `'R' | count | receipts`, each with its number in its table. Salvage records carry a whole trailer. An alert's labels are a JSON object. If it begins with the
// member `"":null`, an Alertmanager gets the label `shardlog_labels` too. Clients never see that member.
//
// A receipt is `key (16) | content | shard | position | kept`, and then a `tail (24)` if bit 32 of the shard's number
// is set. It has that form wherever it goes: in snapshots, trailers, Open and Reconcile. The key is the first 16 bytes
// of the idempotency key's SHA-256. The content is the first 8 bytes of the decompressed body's BLAKE3 (SHA-256 before
// cluster version 2) or the condition's SHA-256, little-endian, and the tail is the rest of it. `B3v2` replaces the
// last 4 bytes of a BLAKE3, and zeros the 12 before them if the batch's record has tag 150. A shipper's request's key is made from its BLAKE3. Before cluster version 2 it was
// from its SHA-256, so that one is looked up first while a dataset has a receipt that may be so old: one with
// `0x5e1ec7ed` or `0x2d17` (below), or a hash without `B3v2`. A receipt without a tail is an earlier build's, and only such a one
// is compared by 64 bits. It may have an XXH3-64 instead: a batch from version 0.1.0 or before does, and a delete in a
// dialect below 2. A shipper's batch may have a selection of the request's events as its content (`intake.Selection`),
// and a tail of a 1 and 23 zeros. That is `0x5e1ec7ef` and 32 zero bits for all of them, or `0x5e1ec7ed` (`0x5e1ec7ee`
// since text was mended and more forms of time read) and 32 bits of the `value_bytes` that it was sifted by, or the 14
// bits `0x2d17`, 18 bits of a part's number and 32 that say which of the part's items it has. An AbortKey has none of
// them. Under the request's own key, that stands for all parts. The refusal of an index that has never been a dataset
// is such a receipt in another of the request's datasets: its key is the request's, a dash and 32 hex digits of the
// SHA-256 of the index. One under the request's key and `-lodged` says that there are some. From version 3, `0x5e1ec7f0`
// and 32 zero bits say that the request is saved in slices, each under its key, `-slice` and a number. Keys have a digest of
// their own, which ends a Mark's verdict, and replicas compare their verdicts.
//
// Alert rules and dashboards are not in a checkpoint either. They are the snapshot's section `tagTenants`, laid out in
// `internal/rules/format.go`. A target has a byte of flags: 1 if it is removed, 2 if the time until which it is owed
// repeats follows, and 4 if the number of the first end that it is owed follows. If any target has 4, the rule's
// changes are followed by its ends, laid out in `rules/ends.go`. A change whose state has 64 added ends with the time of its
// start. 32 is added if it is silenced, and 16 if it repeats one that was. An alert has the flags 1, firing, and 2,
// silenced. An address of the type `pagerduty` ends with its routing key. PutSilence has the sections of a
// PutDashboard. From cluster version 3, a target with the flag 8 ends with the ends that it awaits, each the XXH3 of
// an alert's labels and a number, and a change whose state has 128 added ends with the number of tag 221. A set of
// changes has the flags 1, its rule was deleted, and 2, tag 224 made it. After 2 come the time and the number of the
// rule's being unknown, or zeros. A rule in an answer ends with the flags 1, that is silenced, and 2, its number follows.
//
// Cluster version 4 adds to rules. An alert's flag 8 is followed by its mark of untold targets, and 16 by its start. A target's
// flag 16 is followed by the position that added it, and 32 by the keys of its resolves. A change whose state has 8 added ends
// with the mark of the targets that it is for. A set's flag 4 is tag 208. A rule's flag 8 in an answer, or 4 in section 120, is
// followed by the mark of its being unknown, the name of its next outage, and the count of its roll calls and their answers.
// An alert's flag 32 is followed by its lapse: the time from which keep_firing_for counts, and the time when its row was last seen.
//
// From cluster version 4, a block of samples has 256 added to its level, wherever that is written. Its series, and its least
// and greatest keys, then follow.
//
// Blobs are named `s/<shard>/<era>/<96 bits>`, in hexadecimal. The era is a Unix second. The bits are random, except
// that the 13th to 20th digits are counted up by each writer from a random start, and that the 6th to 12th digits name
// a block's dataset: 1 + (XXH3-64 of its name, seeded with the complement of its tenant's id) mod (2^28 - 1). In other
// blobs they are zero. Earlier builds left them random. They tell whose a given-up block is.
//
// A checkpoint whose blob's twelve unique bytes begin with `unstored` has no blob: the store was full. It lets the
// floor rise like any other, and a reader takes the state from the log instead.
