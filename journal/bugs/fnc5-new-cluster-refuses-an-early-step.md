# FNC5: A new cluster refuses a step of its clocks just after its first start

- Status: no fix is possible
- Kind: needless refusal
- Found by: a model's outside test
- Test: `TestClocksThatAreSetSoonAfterAClusterIsFoundedNeedNoOperator` in internal/log/core is expected to fail
- Cost: one `shardlog recover --confirm-time`

**How it showed.** A cluster was founded with clocks 10 minutes behind, which were put right 12 s later. Batches got 503. The manual said that a leap within two minutes of a start is followed, which holds only for a restart.

**Cause.** `tickClocks` counts a cluster's first time as kept at once.

**Why it stays.** In one history the first time is wrong and is put right. In the other it is right, and the clocks leap: [K3](k3-clocks-that-leap.md). Every clock and message is the same in both, so to follow the first is to answer wrongly in the second, which `TestALeapThatAnyNodeRanThroughIsNotFollowed` forbids.
A restart gets two minutes, since it must come back by itself. A founding has an operator.
