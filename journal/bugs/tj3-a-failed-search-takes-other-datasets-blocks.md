# TJ3: A failed search for one dataset's delete took the given-up blocks of another

- Status: fixed, in code that [epochs and collection holds](../recovery-epoch.md) have since replaced, along with some of these tests
- Kind: lost data
- Test: `TestGivenUpBlocksOutlastAFailedSearchForAnotherDatasetsDelete` in internal/retention, `TestABlockStaysClearedJustIfEverySearchThatConcernsItClearedIt` in internal/shard
- Cost: None

**How it showed.** After an accepted loss, one tenant's delete was retired while the blob store could not be listed. Another tenant's dataset, with the same home, then had a delete that matched none of its given-up blocks, and all of those were collected. The other order does the same.
[NZ2's fix](nz2-given-up-blocks-are-collected.md) promises that a block goes by its own dataset's erasures alone.

**Cause.** A shard has one list of the blocks that were found to have no deleted rows, and kept only those that every search had cleared. A dataset goes by that list once it has had a search of its own.

**Fix.** While a shard spares by dataset, a block whose name tells its dataset needs to be cleared only by the searches for that dataset's deletes. Any other blob must still be cleared by all. The list still has at most 8,192 blocks.
