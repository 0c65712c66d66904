# DSK3: A sequencer without room for removals kept its logs

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestASequencerHandsOverToPeersThatAreLessShortOfRoom` in internal/log/sim
- Cost: an election for each such log

**How it showed.** Two log nodes were low on space but had room for removals, and the sequencer had none. A short delete got 503 for all of the two minutes watched.

**Cause.** A sequencer refuses what it has no room for itself, and handed its logs only to a peer that lacked nothing.

**Fix.** If a majority has room for removals, or for the records that reclaim, and the sequencer has not, it hands over to one of those. A log moves only to a node that is less short, so it does not go back and forth.
