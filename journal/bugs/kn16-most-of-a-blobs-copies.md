# KN16: Events were lost with most of a blob's copies

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a chunk that no disk has is lost. One part that loses nothing is open: a stripe with too few whole fragments is read, but not rebuilt
- Kind: lost data
- Found by: a model's reading of the promises
- Test: `TestDamagedCopyOutlivesItsSegment` in internal/blob/volume. `TestFragmentsThatAreAllDamagedInDifferentPlacesAreRead`, `TestCopiesThatAreAllDamagedInDifferentPlacesMendEachOther`, `TestOneCopyIsEnoughToReadAndToRebuildFrom` and, expected to fail, `TestABlobOutlivesEveryDiskThatItReached`, in internal/blob/blobserver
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
- **Fragments that are all damaged** were read in pieces only while every node was in sync. Now they are whenever two are known to be damaged. Such a stripe is readable, but is not rebuilt, so `status` goes on reporting it.

## The rest

Two senders' batches differ in one value. Either is acknowledged, and then every disk that its block reached is destroyed. The log has the block's name, size, times and a hash, from which no events can be computed. So no node can give the right answer in both histories, and the query is refused.

A batch is acknowledged at two copies, so until the third is stored, two disks are all that it reached. Waiting for the third would stop writes on three hosts whenever one is down, and would only move the number to three.
Events that survive whenever their log does would have to be in the log, whose disks would then be three more copies, with the same limit.

A segment that has no table of contents after a power cut is searched, and a record there that fails its checks is dropped. It may be a write that the cut tore, which nobody was told of, or an acknowledged one that has been damaged since. The disk has the same bytes in both. This loses a blob only if that happens to every copy.
