# PRL2: Each failing retry appended a record to every shard of its dataset

- Status: fixed
- Kind: cost
- Found by: a model's outside test of [HLD2](hld2-ids-aged-while-their-new-batch-failed.md)'s fix, which caused it
- Test: `TestFailingRetriesAppendFewStalls` in internal/api/elastic
- Cost: such keys are kept up to a 32nd of a window longer

**How it showed.** In 20 s of a blob outage, 20 senders added 42,000 records to 64 partitions, and none could be trimmed.

**Cause.** Nothing remembered that a `Stall` had just been appended.

**Fix.** A node's `Stall` stands for a 32nd of a window in each shard that took it, and the next reaches that much further back. The tester's script, whose window is short, now adds 4,400 records.
