# SL2: A delete got 404 although another try had begun, and that took later events

- Status: fixed
- Kind: lost data
- Test: `TestADeleteIsNotRefusedWhileAnotherTryMayHaveBegunIt` in internal/writer
- Cost: A delete with a key gets 503 in place of its refusal if its home can't be read just then. One without a key does if what it lacked appears during its wait, and the same delete has lately been made

**How it showed.** In random interleavings on fake logs, once in about 30,000 runs. One try found no dataset. While it waited to say so, the dataset was made, and another try under the same key got into its home and paused.
The first was answered 404. Batches were acknowledged, and then the other try woke and deleted them in the shards that it had not reached.

**Cause.** A refusal is followed by a last look for the key, so that such a delete is finished instead. If that look failed, the refusal was given all the same.
Without a key there was no such look, so no failure was needed.

**Fix.** The failure is returned, so the sender sends the delete again. Without a key, the home is asked whether it has lately taken the same delete.
If so the checks are repeated, and if they now pass the answer is 503. The repeat then overtakes the other try in every shard.
