# RUN2: After a rewind, deletes missed the labels that wrong clocks had dated

- Status: fixed. PagerDuty's key is kept from cluster version 4
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestADeleteReachesLabelsFromBeforeARewind` and `TestAnEndAfterARewindResolvesItsIncident` in test/backup, `TestARequestAfterARewindFollowsTheDropsBeforeIt` in internal/writer, and `TestWhatADeadTargetIsOwedIsErasedADayAfterARewind` and `TestTimeInWhichNothingRanGivesNoChangeUp` in internal/alert
- Cost: a second time in each alert that fires
- Format: an alert's flag 16

## How it showed

A rule fired while the clocks were a year ahead. After `backup --rewind` and a restore, a delete left its label in the history. Once, a `_bulk` after a drop got 409 for documents that it should have saved.

## Cause

The rewind left the times of a rule's changes ahead, so erasure took them for later than every delete. It also left the arrivals of calls, so a request seemed to precede the drop.

## Fix

Both go back. So do the times of dashboards, of the rules' audit trail, of vintages, `lastPlain`, `filledAt` and `textHastened`, which no test of their own covers.

Some times stay on purpose. A change's id is made of its `Recorded`, and PagerDuty's key of its `Start`, so a rewound firing keeps its old time as `Start`. A silence's end may be one that a person chose. Receipts are only remembered for longer. That was thought of claims too, [wrongly](opr1-an-expired-receipt-passed-for-a-loss.md).

An open alert's `Since` goes back, since erasure needs that, and its end took its `Start` from it. So the end had another key than the trigger. An alert now stores its `Start` when it fires, and no rewind moves that. One that fired at version 3 gets it at its rule's next answer. An earlier attempt took the start from the history, which holds only 100 changes.

A change was given up 24 hours after its `Recorded`, which stays ahead. Its age now counts from its answer's `now()`, which does go back, plus five minutes at most. And its target must have been failing for an hour by the sender's steady clock, so a leap or a day's shutdown gives nothing up at the first failed call. A stored running time would be more exact. It was not needed for either fault.
