# KN18: The runbook's own steps could do harm

- Status: fixed. What remains is CK2's, for which no fix is possible
- Kind: lost data, deleted data returns
- Found by: the manual admitted it
- Test: `TestALostDeletesRepeatSparesWhatCameAfterTheRollback`, `TestALostDeletesRepeatSparesShardsThatJoinedLater` and `TestAKnownReplayThatNamesTheEpochTakesNoLaterBatch` in internal/writer, `TestALostDeleteIsRepeatedAfterSendersHaveResumed` in test/scenario. `TestAReplayAfterThePeriodDoesNoHarm` in internal/writer is expected to fail
- Cost: 3 bytes in a batch's record, and about 35 more if it names an epoch. Blocks of an epoch are never merged with others. A replayed delete has the dataset's views built again, and an ingest node reads the blocks that are in doubt
- Upgrade: repeat a lost delete with `"acknowledged"` or `--acknowledged`. Without that, a delete, drop or replacement under a UUIDv7 from before the rollback now gets 409 `conflict` if it would take later events. A new key takes them as before.
- Format: section 185 in Data, Delete, a dataset and its key table, and the question `AskLater`, from cluster version 3

## How it showed

A lost delete that was repeated with the epoch took events from after the rollback too.

## Cause

The epoch only said that the call was wanted. Nothing said where it first stood, and compaction merged blocks from both sides of the rollback.

## Fix

A block that is saved in a replay period has a vintage: the epoch, and bounds on when its batches were first sent. The shard voids a compaction that mixes epochs. A delete that gives the time of its first answer hides no row of that epoch's blocks, and nothing in a shard that never went back. All readers get that from one line in `replay.Hider`.

That is wrong only if a spared batch is the replay of an earlier one, or a shard that went back kept later ones. The writer searches just those blocks, and refuses if a row matches.

A UUIDv7 alone does not make a delete spare anything. A new delete from a slow clock has such a key too, and would be answered 200 with its events left. So it is refused, and only if it matches later events.

A hidden column of arrivals was weighed too. It needs no rule for compaction, but every reader of whole events would have to hide it.

A batch that arrives between that search and the record is concurrent with the repeat, and is not searched.

Two later leads were no bugs. A finished delete that is repeated with `acknowledged` after the period succeeds while its key is known: `TestAFinishedRepeatIsAnsweredAfterThePeriod` tries eight ways. And `hasGoneBack` has to stay true after an earlier rollback, since that one may have undone the delete.

## What is left, and why

Each case has two histories with equal states and equal requests, which need different answers.

| Request | In one history | In the other |
| --- | --- | --- |
| A batch or a delete under a key that tells no age, after the period or with the epoch. What shippers have buffered at `--end-replays` is such a batch | It was acknowledged and lost, and must not get past what followed it | It was never acknowledged, and must count now |
| A batch under an older UUIDv7, after the period or with the epoch | The same | The same: its first try met the outage |
| A batch that survived, under an opaque key, after the key window | It is a repeat | It is new, and the key is free again |
| None | A delete was lost, and nobody repeats it | It was never sent |
