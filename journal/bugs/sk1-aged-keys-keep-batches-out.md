# SK1: Keys that had aged out kept a full log node refusing batches

- Status: fixed
- Kind: hang
- Test: `TestKeysThatHaveAgedOutKeepNoBatchOut` in internal/ingest
- Cost: A log node no longer counts keys that have aged out but are not yet forgotten. It holds those on top of its bound until the shard's next batch or `Release`

**How it showed.** In a model's review of [RE1](re1-tenants-together-fill-a-shard.md)'s fix, which brought it in. Once tenants had filled a log node, a sender that kept trying got 429 long after its keys had left the key window.
With the retention workers down that never ended: on real processes with a window of 60 s, nothing was saved in 85 s, whereas with the fix the refusals end after 55 s. With them up, a shard whose writers were all refused stayed full until a key window after its last batch, so a slight overload could cost a whole window.

**Cause.** The ledger counted every key that a shard held. A shard forgets keys only when it applies a batch or a `Release`. The batches were refused, and an idle shard gets its `Release` from a retention worker only when its newest key has aged out.

**Fix.** A shard counts only the keys within the window, by its log's time plus what has passed on the node since its last record, and counts again when it is asked. The batch that is then let in frees the room.
The keys of other idle shards count until 5 minutes after the last has aged out, by when a retention worker would have had them forgotten. No verdict depends on the ledger, so the node's own clock may be used.
