# NJ1: A log node recovered by a pledge that a thawed process still held, though it had ended

- Status: fixed
- Kind: lost data
- Test: `TestAPledgeThatAThawedProcessStillHoldsRecoversNobody` and `TestAPledgeIsRefutedByAnEpochThatItsHolderNeverWon` in internal/log/sim
- Cost: while one of three log nodes is dead, the restart of another always costs its logs an election

## How it showed

In a history written to break the fixes of L1 and NG1. A was away, so B held C's pledge. B froze, and was replaced under its own name. A returned, which ended the pledge. C went down, and A committed with the replacement. Then the replacement was switched off, A was cut off, the first process thawed, and C started on its own disk. Those two began an epoch that had been used, without the committed records.

## Cause

NG1's fix covers a thawed process that has given a pledge, and not one that holds one. C's restart made it forget the replacement, and the old pledge stood in for A, the only node that could have told it.

## Fix

While a pledge stands, nobody is elected without its holder's vote. The holder now reports the last epoch in which it voted for the giver, and a replica uses no pledge if its own disk has an entry of a later epoch than both that and the holder's last entry. It waits for the third voter, as without a pledge.

The first fix counted all the holder's votes. A holder that froze in a campaign that nobody had heard of then covered the very epoch that the giver went on to use with the replacement, and the records were lost as before.

An idle log might have no such entry, so a sequencer resigns when the holder of its pledge restarts. The next epoch's first entry is then the evidence.

A disk without that evidence was [NJ2](nj2-ended-pledge-and-an-empty-disk.md), whose fix covers this history too. The rule here still guards against an operator's false word.
