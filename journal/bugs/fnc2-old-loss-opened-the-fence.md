# FNC2: A loss that was accepted before the upgrade left a snapshot without a fence

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestOnlyOneClusterOwnsAStore` ("a snapshot from after a loss and before the upgrade") in internal/control
- Cost: two commands after the loss below
- Upgrade: if an accepted loss takes the control log back to before `upgrade finalize`, batches are refused until that and `recover --original-is-gone` are run
- Format: a `raise_version` that reaches 3 after an accepted loss sets the ownership's `settled`

**How it showed.** A cluster accepted a loss of its control log under d33a325. The new build on its snapshot from before the upgrade deleted the events that the original had taken since.

**Cause.** Any accepted loss, however old, counted as a lapse of [the claims](a7-clone-of-a-whole-disk.md), and before version 3 a lapse opened the fence, in case that loss had taken the upgrade's end too.

**Fix.** Only a loss in a log that takes claims is a lapse. One that has forgotten the upgrade looks like such a snapshot, so the operator decides.
