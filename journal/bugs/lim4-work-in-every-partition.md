# LIM4: The burst's queries and deletes did work in every partition

- Status: partly fixed: the dataset reaches 8,192 partitions and stays fresh, but other tenants are slowed
- Kind: broken promise
- Found by: a model's outside test
- Test: those of sharing_test.go in internal/query, and of convoy_test.go in internal/dataset
- Cost: equal wide queries may wait a second on a busy node, and overlapping deletes take 2 to 5 s

**How it showed.** `bench/fleet burst` on eight cores stopped at 2,048 partitions, refused a sixth of its batches, and took 10 s to make events queryable.

**Cause.** Each query and each delete made its own calls to every shard's log.

**Fix.** [A wide read polls its logs together](../wide-reads.md), and [deletes that overlap travel together](../delete-convoys.md).

**What is left.** The batches alone nearly fill the cores, so other tenants' slowest queries take [six times as long](../runs/reference-after-fe104f07.md) on a quiet machine. On a crowded one that is over ten times, and some deletes are refused. In one run 28 timed out on cores that were mostly idle, with an append to one shard unanswered, which was not traced.
