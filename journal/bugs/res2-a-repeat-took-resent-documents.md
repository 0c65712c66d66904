# RES2: a repeated delete took documents that were acknowledged after the restore

- Status: fixed from cluster version 5, but for the other order below
- Kind: loss
- Found by: a model's outside test of fe104f07
- Test: `TestARepeatedDeleteSparesJustTheEventsThatWereResentSinceItsRollback`, `TestAResendAndARepeatedDeleteThatRaceLoseNothing` and `TestARepeatedDeleteIsRefusedWhereTooManyEventsWereResent` in internal/gateway/elastic

**How it showed.** A day's documents were deleted so as to load them again, and a restore undid the delete. The load got 201 for all 200, of which 180 were left out as repeats of restored rows. The repeat by positions then took their only copy.

**Cause.** A repeat spares blocks by their history. An acknowledgement that rested on an older block left no trace.

**Fix.** Before a sender is told of a row of an earlier history, the writer notes its mark in that shard. The shard voids a repeat while it has such notes, and voids a note whose lookup preceded a repeat. The repeat first splits each block that has those rows, and gives them the history of the note. So no reader of deletes has changed.

| Option | Why not |
| --- | --- |
| Refuse the repeat if anything was resent | One retry of a shipper would end all repeats for the dataset |
| Spare the times of what was resent | It keeps deleted events that share those times, such as the 20 wrong documents here |
| Give a delete a list of marks to spare | Every reader of deletes would have to read marks |
| Split the block when the sender is told | A backfill would rewrite a large block for each of its batches |

A shard lists 8,192 marks for a dataset and a history, and keeps only ranges of times for further ones. A repeat that matches an event at those times gets 409, with a condition that spares them.

The first form lost the rest of a dataset's protection when it read the notes from a checkpoint, so readers diverged from the log. Its fixture had nothing in that rest. The simulation showed it, and `TestACheckpointHasBothSectionsOfAProtection` in internal/shard guards it.

**What is left.** A batch under a UUIDv7 or of a source has no marks, and is not spared. Its second try can't be a new write in any history, and its reply has the first try's position. Nor are rows from before version 4 spared, which have no marks either.

In the report's other order, the repeat comes first, and its key window then refuses the replay of a reload that had followed the delete. That replay has the bytes of the load that the delete took. The sender gets 409 for each item, and a new `Idempotency-Key` has them saved. This is unchanged.

**Cost.** The answer to a repeated batch under a plain key takes one more read of the log, in any cluster. After a rollback, a resend of older rows takes one more append, and a shipper's request without ids takes a lookup. The notes stay until a repeat or until the shard has no blocks of the dataset, at up to 128 KiB. A repeat rewrites the blocks that have noted rows, in the ingest node. None of this was measured.
