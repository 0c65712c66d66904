# BCK2: A rewind cut tokens short

- Status: partly fixed
- Kind: needless refusal
- Found by: a model's outside test. [OPR3](opr3-a-rewind-lengthened-tokens.md)'s fix caused it
- Test: `TestARewindGoesByTheClocksThatSetAnInheritedEnd` and `TestARewindTakesEachTokenBackByItsOwnLeap` in internal/control. `TestARewindLeavesATokenFromBetweenTwoLeapsItsTime` there is expected to fail
- Cost: a rewind reads the wording of `create_token` entries, which is as in d33a325

## How it showed

- A token of 30 days was made by right clocks. They leapt 10 days, it made a successor, and was revoked. The rewind took 10 days from the successor's inherited end.
- A leap of a year was set back within seconds, and left one audit entry. A token of 30 days from a later leap of 2 hours got 401 after the rewind.

## Cause

An end went back unless a token or group still showed it to be right. And all ends went back by the highest time of any leap.

## Fix

An end goes back if a `create_token` entry that is dated ahead gives it, by its `expires_in`. It goes back by the highest of the stamps and of the entries from that one on, so earlier leaps don't count. Other ends stay.

## What is left

Both cases end a token early, which is the safe side.

- If the audit log has lost all of a tenant's entries from before the leap, or that of a token which is dated ahead, it may have lost a wrong maker's too. Then the former rule holds, and an end that came from a revoked token goes back.
- A token from a small leap goes back by a later, larger one. Clocks that stayed ahead for that long leave the same times. An entry with the right time between the two could tell them apart, where there is one. That was not tried.
