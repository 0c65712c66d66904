# KN38: A partial answer needed the dataset's home shard

- Status: fixed
- Kind: broken promise
- Test: `TestAPartialAnswerNeedsNoHomeShard` and `TestAnswersWithoutTheHomeShard` in internal/query
- Cost: while the home shard is down, each query with `allow_partial` asks every shard of the cluster one question

**How it showed.** With the home shard's log down, a query with `allow_partial` got 503, though the dataset's other shards were well.

**Cause.** Only the home's reply said which shards to read, and by which definitions.

**Fix.** [A survey of the other shards](../partial-answers-without-the-home-shard.md) stands in for that reply. The query is still refused if a drop or a replacement was under way, since only the home knows whether it took the events.
