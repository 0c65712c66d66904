# NJ2: A log node on an old or empty disk can recover by an ended pledge that a thawed process holds

- Status: open
- Kind: lost data
- Test: `TestAPledgeThatAThawedProcessStillHoldsRecoversNoEmptyDisk` in internal/log/sim (expected to fail)
- Cost: none
- Known issue: A log node is frozen or cut off while a second is away, and is replaced under its own name. If its first process comes back later, just as the third node starts on an old or empty disk and neither of them reaches the second node or the replacement, those two go on without what was committed since. The third node's own disk prevents that, unless it went down within moments of the replacement's start. Make sure that a replaced log node's process can never run again, or give the replacement a new name.

## How it showed

It is the history of [NJ1](bug-nj1-thawed-process-holds-an-ended-pledge.md), with C's disk emptied before it starts. A disk that has no entry from after the replacement started does as well.

## Cause

No node in reach knows of the replacement. Two of the three replicas are old copies, and one of them does not know that it is.

## Why it is not fixed

B's first process and C see exactly what they would see in the case that pledges are for: A is dead, B has lost touch with C for a while, and C returns on an empty disk. No rule can resume the log in that history and wait in this one.

A holder could drop its pledges when it finds that it was frozen, but one that was cut off finds nothing. Using no pledge on an empty disk leaves old disks, which can't tell that they are old. Only giving up pledges closes it, and then every restart while one log node is dead stops the logs until an operator comes.
