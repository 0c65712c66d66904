# CON2: A replacement that answers showed as done later took batches that were acknowledged after it

- Status: fixed
- Kind: lost data
- Found by: a model's outside test of d33a325
- Test: `TestAReplacementTakesNoBatchThatFollowsItsCommit`, `TestAReplacementWhoseFenceWasLiftedPutsItUpAgain` and `TestAReplacementThatCannotFenceAShardChangesNothing` in internal/writer
- Cost: with several partitions, a replacement takes three more rounds of appends, and batches wait meanwhile and are uploaded again. They wait about 3 s if its node dies or one of its shards is down. One partition costs one more read
- Upgrade: the fix takes effect with `upgrade finalize`. Until then, and in d33a325, a replacement of a dataset with several partitions that gets no reply may take batches from the next seconds
- Format: section 140 among a replacement's sections, at cluster version 3

**How it showed.** A lookup table had 8 partitions, and its ingest node was killed just after the home had taken a replacement. Queries showed the new table. Of 24 batches that were sent and acknowledged after that, 19 were gone within 8 s.

**Cause.** The home's record commits and shows the replacement, and the other shards give up their events when they hear of it. They took batches in between. Being empty, they fitted the new generation, so no query waited for them.

**Fix.** A replacement fences every shard before it commits. The fence is the setting `BarsBatches`, which every build already obeys. The home refuses the commit unless all shards have that setting, or it alone takes batches. The settings that empty a shard also lift its fence. So each batch comes before the commit and goes, or after it and stays. Any node may lift a fence that stands still for 3 s ([or longer](prm1-replacement-never-ends-on-slow-disks.md)), and a replacement that was only slow then puts it up again.

**Other ways,** argued and not built:

- Readers wait until every shard has the generation. That needs no format, but a tail and a partial answer would still show the new events. And a batch to the home would stay while a later one to another shard went.
- A kind of record for the fence. It would need its own spreading, helping, rollback and backup, all of which settings have.

**The same mistake elsewhere.** A drop already fences: it shrinks to one partition before its first delete. A delete by a condition does not, and is promised only for each shard at its own position. So the repeat of a delete that had stopped halfway takes matching batches that other shards have saved since.
