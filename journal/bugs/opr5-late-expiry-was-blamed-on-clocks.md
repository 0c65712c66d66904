# OPR5: `recover` blamed the clocks for time whose record was lost

- Status: fixed
- Kind: misleading message
- Found by: a model's outside test
- Test: `TestLateExpiryIsNotBlamedOnClocksAlone` in internal/cli
- Cost: none

## How it showed

A log node's folder was moved by `cp -r`. Later all nodes stopped, and the other two log nodes were lost. `recover` said that the machines had been off, or that their clocks had leapt. Neither was so.

## Cause

The loss took the control log's witnessed time back, and the copy lacked the extended attribute that carries it on. Events did expire late, and the advice was right, but the message knew only two causes.

## Fix

`recover` and `status` share one wording, which names this cause too, and asserts none. The manual says to move a folder with `cp -a`.

The test's script still fails, since it takes any warning of late expiry for blame. The warning must stay: no node that is left has seen that time pass.

Another model checked that this first script was wrong. Its stricter one holds: the warning must come just when events do expire late, must name a copy among its causes, and its advice must work.
