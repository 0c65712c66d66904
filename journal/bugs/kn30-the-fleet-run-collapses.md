# KN30: The `fleet` run collapses in its warm-up

- Status: open
- Kind: hang
- Found by: [a reference run](../runs/reference-after-ab18a17.md)
- Test: `TestOpenOverloads/KN30` in test/known is expected to fail. It needs `SHARDLOG_STARVED_CORES`, and has not been run. `TestLatenessThatRefusalsDoNotCureCostsNoBatches` in internal/ingest, `TestFoundersThatReadLateAreNotSentMore` in internal/log/sim and `TestACrowdWaitsLongerForEachHandshakeThatIsLate` in internal/log/logclient cover the causes that are gone
- Cost: an overloaded node's batches wait about 2 s, where the ones that it took waited under one

The load needs about as many cores as it has. Next to nothing was saved, where it should level off, and the whole did not start.

**What is gone.** [The journal](../fleet-collapse.md) traces the loop and what broke it. The whole starts in under 25 s, and half of it saves most of its load, in swings.

**What is left.** At twice its capacity a small cluster saves [about half of that capacity](../taking-cost-back.md#overload), since its nodes spend their time on refusals and new connections.
