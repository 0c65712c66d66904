# KEE2: A delete with `acknowledged` did nothing in the shards that had lost nothing

- Status: partly fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestADeleteThatHadFailedStrikesInShardsThatLostNothing`, `TestADeleteThatHadFailedIsRefusedIfItWouldTakeBatchesOfTheOutage` and `TestARepeatUnderANewKeySparesShardsThatHadTheDelete` in internal/writer
- Cost: 9 bytes for each dataset in a shard's snapshot
- Format: section 185 has a further time in Delete and in a key table, and so have the sparing receipt and `AskLater`, from cluster version 3

**How it showed.** A delete got 503 in an outage. After the accepted loss its repeat with `acknowledged` got 200, and left 10 of 40 earlier events.

**Cause.** A shard that had not gone back took it for granted that it had had the delete.

**Fix.** It needs evidence (`isPast`): it knows the key, or all of its blocks came after that time. For a new UUIDv7 or no key, a receipt from about that time or later will do, unless it is known to be of another condition. Without evidence the shard is treated like one that went back: the delete strikes, or gets 409 if it matches events that may be later. The question and the record share that one function. The home remembers the time, for a further try that leaves it out.

The caller's word still counts where a shard has forgotten its deletes of that time, or erased their conditions and is given a new key. A shard that had the delete and one that had some other are then in the same state. So the manual has a delete that only ever failed keep its key.
