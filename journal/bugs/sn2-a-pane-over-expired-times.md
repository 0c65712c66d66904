# SN2: After a pause longer than retention, a view opened panes over expired times

- Status: fixed
- Kind: wrong answer
- Test: `TestAnAdvanceOpensNoPaneOverExpiredTimes` in internal/query
- Cost: none

**How it showed.** In a simulation of several query nodes with pauses at every lock, beside drops, deletes, retention and changes of width. Under `--hurry`, which checks invariants, a step panicked with "it reaches below what has expired", and the views were built again.

**Cause.** An advance opened panes for all times since the old cutoff, even if retention had passed that. No reader used them while the expiry stood, and the next advance discarded them.
A drop before then would have ended the expiry, and could not have subtracted the rows of blocks that retention had removed ([SN1](sn1-a-view-brings-back-expired-rows-after-a-drop.md)). No wrong answer was produced that way.

**Fix.** New panes begin no earlier than the expiry.
