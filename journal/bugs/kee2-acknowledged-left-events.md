# KEE2: A delete with `acknowledged` did nothing in the shards that had lost nothing

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAnEqualDeleteIsNotTakenForTheOneThatIsRepeated` in internal/dataset, and `TestALostDeleteIsRepeatedAfterSendersHaveResumed` in test/scenario

**Settled.** A time stood for a delete's identity. `acknowledged` is now 400, and positions tell two equal deletes apart. A delete that only ever failed has none, and is made anew. See [Repeats by position](../repeats-by-position.md).

The rest of this page is from before that.

**How it showed.** A delete got 503 in an outage. After the accepted loss its repeat with `acknowledged` got 200, and left 10 of 40 earlier events.

**Cause.** A shard that had not gone back took it for granted that it had had the delete.

**Fix.** It needs evidence (`isPast`): it knows the key, or all of its blocks came after that time. For a new UUIDv7 or no key, a receipt from about that time or later will do, unless it is known to be of another condition. Without evidence the shard is treated like one that went back: the delete strikes, or gets 409 if it matches events that may be later. The question and the record share that one function. The home remembers the time, for a further try that leaves it out.

A home tells an erased condition by its receipt's hash. Any other shard that has erased its deletes of that time, and any shard that has forgotten them, lists the blocks that may be earlier, and the delete gets 409 if it matches there. It does not strike there, since a condition can be erased between the question and the record.

**What remains.** In one history a delete is applied, a matching batch follows, and the delete is answered a minute later. In the other it is answered at once, and an equal delete fails at that later time without reaching the shard. The shard's log is the same, and so is a repeat under a new key. The first must spare the batch, and the second take it. So the manual has a delete that only ever failed keep its key. `TestAnEqualDeleteIsNotTakenForOneThatHadFailed` is expected to fail.
