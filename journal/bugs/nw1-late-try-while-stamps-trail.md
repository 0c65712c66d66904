# NW1: A first try that was held up for minutes struck after its repeat

- Status: fixed
- Kind: lost data
- Test: `TestAFirstTryIsOvertakenHoweverFarStampsTrail` and `TestAnOldCallThatChangesNothingLetsNoFirstTryIn` in internal/writer, `TestADropOfATenantIsOvertakenByItsRepeatHoweverSoonOrLate` in internal/control
- Cost: A try that is overtaken writes a second record before it gets 503. A new section in shard records, and a new field in the control state

## How it showed

Stamps trailed, as they do for up to 10 minutes after a cluster was switched off. A drop, a delete or a `PUT` without a key was paused after it had been dated, and repeated five minutes later. It woke, and took the new events.

With right stamps too, a call that changed nothing and had been held up for minutes put the remembered arrival back to its own. That let in a first try which had been overtaken.

## Cause

An arrival that lay beyond a try's life was taken for one that wrong clocks had dated, so that such clocks would not keep all calls out. But it looks just the same to a try that is simply that old, and a stamp that trails does not void that try.

## Fix

Such an arrival now overtakes like any other. A node that is told so, and finds its try still alive, sends it again with the verdict's position. An arrival from before that position can't truly lie beyond the try's life, and only then is it forgotten.
A control record had such a position already, and is now dated after that is read.
