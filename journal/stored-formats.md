# Pinning the stored formats

**Problem.** Changing `shard.KeyOf`, the order of record kinds or the block's magic passed every test. On existing data, the first counts a resent batch twice. Round trips can't see
such a change, since writer and reader change together.

| Option | |
| --- | --- |
| Build the old commit in a test, and upgrade from it | Needs git history and minutes of compiling. A source archive has no history. |
| Compare what the encoder writes with stored bytes | Right for records, whose bytes feed digests that replicas compare. Too strict for blocks: a better compressor is no change of format. |
| Read stored bytes, and compare what they mean | Right for blocks, write-ahead logs and volumes. |

So records, verdicts and hashes are pinned by their bytes, and the rest by their meaning. A whole cluster of 40 KB, written by bc6673b, covers what lies between the formats: it has
merged and fresh blocks, a repartitioned dataset, trimmed logs, an OTLP key, and three deletes that are not yet erased. Two of those compare a number with a quoted one, matched
nothing when they were accepted, and must never match anything. Its key window is a hundred years, so that its keys never expire.

The helper writes a fixture only if it is missing. The usual `-update` flag would let the very change that a fixture should stop rewrite it.

Each of the three changes was made on 8277474, and failed:

| Change | Fails |
| --- | --- |
| `KeyOf` takes the hash's other half | `TestClusterStoredByBc6673b`, `TestHashesThatPlaceThings`, `TestStoredHistoryOfVersion1` |
| Two record kinds swap numbers | `TestStoredHistoryOfVersion1`, `TestEveryKindOfRecordIsInAStoredHistory` |
| The block's magic | `TestStoredBlocksOfVersion2` |

**Not pinned:** the layout of objects in S3.
