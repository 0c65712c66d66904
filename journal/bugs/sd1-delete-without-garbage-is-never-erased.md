# SD1: A delete's condition stayed in a shard that had nothing else to collect

- Status: fixed
- Kind: security
- Test: `TestADeleteThatLeavesNoGarbageIsErased` in internal/retention
- Cost: none

**How it showed.** In a test for [NZ2](nz2-given-up-blocks-are-collected.md). An hour after a delete that matched nothing had been retired in a new, idle shard, its text was still in the state, and `GET …/deletes` still listed it. That breaks promises 27 and 75.

**Cause.** Only a `Collected` record drops the text, and a worker appended one only if some blob below the floor awaited collection. Mostly an old checkpoint does. This shard had none, and being idle, made none.

**Fix.** A retired delete below the floor makes a collection due too.
