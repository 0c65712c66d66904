# POU1: A slice made from summaries loses or doubles parts of a block

- Status: fixed
- Kind: wrong answer
- Found by: a review of the code
- Test: `TestAnyPartsArePouredOnceEach` in internal/query

**How it shows.** A long view that summaries serve only in part saves a slice with too few or too many rows. No release has this.

**Cause.** The making of a slice cuts a block into a part for each cell of its remnants. `coverParts` took each block to have one part, and kept only its last.

**Fix.** It keeps all of a block's parts, and each gets what is left of its own times.
