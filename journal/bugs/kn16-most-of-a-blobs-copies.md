# KN16: Events were lost with most of a blob's copies

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a chunk that no disk has is lost.
- Kind: lost data
- Found by: a model's reading of the promises
- Test: `TestDamagedCopyOutlivesItsSegment` in internal/blob/volume. `TestFragmentsThatAreAllDamagedInDifferentPlacesAreReadAndRebuilt`, `TestCopiesThatAreAllDamagedInDifferentPlacesMendEachOther`, `TestOneCopyIsEnoughToReadAndToRebuildFrom` and, expected to fail, `TestABlobOutlivesEveryDiskThatItReached`, in internal/blob/blobserver
- Cost: a read of a blob that is damaged for good fails after up to 16 tries in place of one

## What the old argument left out

It said that bytes which no disk has can't be read. Losing a majority of the copies is a wider case than that.

| What is left | Before | Now |
| --- | --- | --- |
| One intact copy, or enough fragments | Read and rebuilt. No majority is needed, and the others' lack of it drops nothing | The same |
| A copy on a node that is away | Refused until it returns | The same |
| Only damaged copies, with each 8 KiB chunk intact in one of them | **Whole reads failed, and nothing was repaired** | A reader halves its range until some node has each piece. A node mends its copy so, and checks the writer's sum |
| No disk has some chunk | Refused | The same |

Mending takes a hand-off, every 10 s. [A review](../runs/review-of-the-second-fixes.md) found two cases that this left out:

- **A rewrite of its segment dropped a damaged copy,** with its intact chunks. It now moves the copy as it is, and the copy stays flagged. Leaving the record in place was the other choice, but a segment that may hold unaccounted deleted bytes must go.
- **Fragments that are all damaged** were read in pieces only while every node was in sync. Now they are whenever two are known to be damaged. Such a stripe was at first not rebuilt. Now a round reads it in pieces whenever its fragments would be enough if none were damaged, and checks the writer's sum. A peer that fails at this is not taken to have stalled, or one blob that is lost for good would have every node do every repair.

## The rest

Two senders' batches differ in one value. Either is acknowledged, and then every disk that its block reached is destroyed. The log has the block's name, size, times and a hash, from which no events can be computed. So no node can give the right answer in both histories, and the query is refused.

A batch is acknowledged at two copies, so until the third is stored, two disks are all that it reached. Waiting for the third would stop writes on three hosts whenever one is down, and would only move the number to three.
Events that survive whenever their log does would have to be in the log, whose disks would then be three more copies, with the same limit.

A record that no table lists, and that fails its checks, was once counted here too. That was [a bug](opn1-an-open-segment-drops-damaged-copies.md).
