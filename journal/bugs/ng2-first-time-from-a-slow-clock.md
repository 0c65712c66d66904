# NG2: A new cluster took its first time from one slow clock

- Status: fixed
- Kind: wrong answer
- Test: `TestANewClusterDoesNotTakeItsTimeFromOneSlowClock` in internal/log/sim
- Cost: none

## How it showed

`TestOneWrongClockDoesNotMoveStamps` failed in about 4 of 10 runs on starved cores: with one clock of three five hours slow, every stamp was five hours behind.

## Cause

Two nodes met before the third. The time that both had reached was the slow clock's, and they believed it. The right time then looked like a leap, which is doubted for ten minutes.

## Fix

A node that believes no time yet takes one only from a majority whose clocks agree, or once it has heard every voter.
