# KN37: A broken invariant stopped the whole log node

- Status: fixed
- Kind: crash
- Found by: the manual's own list of limits
- Test: `TestABrokenReplicaStopsAloneAndResumesFromItsDisk` and `TestABrokenStateIsNotRewritten` in internal/log/core, `TestSeedsWithBrokenInvariants` in internal/log/sim
- Cost: the node's other logs recover and elect anew once, as after a start. The stopped replica's records are in memory while it is read

## Cause

The check panicked on purpose, since a replica that goes on could lose records. But one log that broke on every start would have taken all logs down, on every node.

## Fix

The replica alone goes through a restart: its memory is dropped unwritten, its records are read from the write-ahead log in the background, and it recovers as at any start. No rewrite runs until it is read. If it breaks again it rests for ten minutes, and if what is on the disk is broken it stays stopped. `status` says so.

Peers must void its acknowledgements, and forget what it matched. The node takes a new incarnation for that, which is the one tested way.

Emptying the replica and fetching it from peers was rejected: it may be the last copy, and beside a dead node it would need an operator.
