# L3: An old reading of a wrong clock made a majority with the next one, and events expired

- Status: fixed
- Kind: lost data
- Test: `TestAnOldReadingOfAWrongClockMakesNoMajority` and `TestSeedsAgreeOnTheRightTimeOrNone` in internal/log/sim
- Cost: Three more numbers in the header of each frame between log nodes

## How it showed

One log node's clock was a month ahead, and was put right while a link was down. Later another's was a month ahead. Events that were seconds old expired in 18 of 24 datasets.

## Cause

A sequencer stamped by each voter's last reading, however old it was.

## Fix

A reading counts only for 2 s from the sending of the frame that it answers, and not across a restart of the peer or a jump of the node's own clock. See [Time](../../docs/internals/time.md). The design asked for 1 s; that would have stopped stamps on a merely busy machine.
