# KN48: Repair of coded blobs waited behind a move

- Status: fixed, but for a way back to copies, which would be a feature
- Kind: broken promise
- Found by: a model's reading of the code
- Test: `TestRepairDoesNotWaitForALongMove`, `TestAFragmentThatMovedDuringASurveyIsNotCountedAsMissing` and `TestAnotherHostStandsInForAFullOnesFragments` in internal/blob/blobserver
- Cost: a large move spends up to half of its time in surveys. A blob that looks short is asked about twice

**Repair behind a move.** A round did all of its moves before the next one looked for repairs, and took both in the order of their names. Now each step of a round moves for 30 s, then only repairs, and the next round begins at once.
If going through the rest took longer than that, the next round moves for as long.

**A wrong `short_of_copies`.** Nodes answer a survey at different moments, so a fragment that moved meanwhile was seen on neither. A blob now counts as short only if a second survey says so too.

**A full node's fragments** have had stand-ins since the fix of STO7. The test for that is new, and passed at once.

**A way back to copies** is not built. `--no-erasure-coding` is documented to leave coded blobs as they are, and each host has its own setting. Nodes that differed on it would drop copies on the word of fragments and fragments on the word of copies.
So it takes a new setting in the list of members. No promise is broken without it.
