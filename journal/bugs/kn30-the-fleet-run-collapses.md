# KN30: The `fleet` run collapses in its warm-up

- Status: open, no time
- Kind: hang
- Found by: [a reference run](../runs/reference-after-ab18a17.md)
- Test: `TestOpenOverloads/KN30` in test/known is expected to fail. It needs `SHARDLOG_STARVED_CORES`, and has not been run
- Cost: none

The load [needs about 55 cores](../large-fleets.md), and on 26 next to nothing is saved, where it should level off.

**What was tried.** The fixes of [CHK9](chk9-the-burst-broke-freshness.md) and [KN31](kn31-a-slow-fleet-multiplied-a-wide-query.md) remove seven kinds of work that began once calls were slow. Their effect on this run is unknown. Nothing was done about the calls that each small block takes, or about requests that are held while their node doubts their tokens.
