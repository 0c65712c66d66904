# RES4: a replayed replacement brought deleted rows back

- Status: fixed from cluster version 5
- Kind: deleted data returns
- Found by: a model's outside test of fe104f07
- Test: `TestAReplayedReplacementDoesNotUndoARepeatedDelete` in internal/gateway/elastic

**How it showed.** A restore undid a replacement and a later delete. The manual had the delete repeated first and the replacement next, which was accepted with the deleted row.

**Cause.** No replacement was screened, since each must name the epoch in any case.

**Fix.** The home lists a repeated delete among its [recent removals](../deleted-samples.md). During the replay period, a replacement that has a matching row gets 409. The manual says to leave such rows out.

**What is left.** The screen lasts a key window from the repeat, or until a replacement succeeds. It does not know a delete that was made anew without positions, or one whose whole dataset was lost.

**Cost.** A replacement that really followed the delete must wait for the end of the replay period. The repeat's condition stays in the home for that key window.
