# SS2: After a recovery, a drop was refused with "Nothing was deleted", and an earlier try then dropped the dataset

- Status: fixed
- Kind: lost data
- Test: `TestNoTryOfADropStrikesAfterAnotherWasRefused` in internal/writer
- Cost: A drop that is refused with `key_expired` after a recovery or a restore writes to each of the dataset's shards, and gets 503 instead if it can't

**How it showed.** In a model's review, and then on fake logs. The repeat of a lost drop passed [CK2's check](ck2-repeat-takes-later-events.md) and paused. The dataset took a batch, so the next try got 422.
More batches were acknowledged, and then the paused try woke and dropped them all.

**Cause.** The check is made by the writer, before the drop's first record, and a refusal left no trace in the log. A delete is checked again by each shard.

**Fix.** The refusal first raises the version of the dataset's settings, and changes nothing else. A drop's first record names the version that it has checked, so any try that is held up must check again.
If such a try was quicker, the one that was to be refused finishes the drop and succeeds.
