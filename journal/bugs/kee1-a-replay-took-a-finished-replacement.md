# KEE1: A lost delete's repeat took the rows of a replacement that the recovery had finished

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAReplayTakesNoRowOfAReplacementThatTheRecoveryFinished`, `TestAReplayTakesNoBatchFromBetweenTwoRollbacks` and `TestASalvagedDeleteIsRepeatedWithItsTime` in internal/writer
- Cost: such a repeat reads more blocks
- Format: a flag in the answer to `AskLater`, from cluster version 3

**How it showed.** The repeat, under its UUIDv7, got 200 and took 60 of 100 later rows. The replacement's repeat was called a duplicate.

**Cause.** The writer searched blocks without a vintage only in the cases that someone had thought of, and the home's never. But a round can bring later blocks into the home.

**Fix.** The rule is turned round: every block that may be later than the key is searched, unless its shard proves the order (`isInOrder`). Only a backup and the home's own log do. That also covers a salvaged home, KEE3, and the batches of an earlier replay period.

A home that has a delete from a checkpoint lists no blocks for it, since its repeat does nothing there. It used to get 409 with `acknowledged`.
