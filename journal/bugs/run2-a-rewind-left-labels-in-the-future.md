# RUN2: After a rewind, deletes missed the labels that wrong clocks had dated

- Status: partly fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestADeleteReachesLabelsFromBeforeARewind` in test/backup, and `TestARequestAfterARewindFollowsTheDropsBeforeIt` in internal/writer. Expected to fail: `TestAnEndAfterARewindResolvesItsIncident` in test/backup, and `TestWhatADeadTargetIsOwedIsErasedADayAfterARewind` in internal/alert
- Cost: none

## How it showed

A rule fired while the clocks were a year ahead. After `backup --rewind` and a restore, a delete left its label in the history. Once, a `_bulk` after a drop got 409 for documents that it should have saved.

## Cause

The rewind left the times of a rule's changes ahead, so erasure took them for later than every delete. It also left the arrivals of calls, so a request seemed to precede the drop.

## Fix

Both go back. So do the times of dashboards, of the rules' audit trail, of vintages, `lastPlain`, `filledAt` and `textHastened`, which no test of their own covers.

Some times stay on purpose. A change's id is made of its `Recorded`, and PagerDuty's key of its `Start`, so a rewound firing keeps its old time as `Start`. A silence's end may be one that a person chose. Receipts are only remembered for longer. That was thought of claims too, [wrongly](opr1-an-expired-receipt-passed-for-a-loss.md).

## What is left

An open alert's `Since` goes back, and its end takes its `Start` from that. So the end has another key than the trigger, and the PagerDuty alert stays open. `TestAnEndAfterARewindResolvesItsIncident` in test/backup shows that, and is expected to fail.

An attempt had `addStarts` take the start from the firing in the history. It was not kept: the history holds only 100 changes, and an end whose start is ahead goes to an Alertmanager without `startsAt`. Erasure needs `Since` to go back, so an alert needs a second stored time.

A change is given up 24 hours after its `Recorded`, which stays ahead. So what a dead target is owed is erased late, by as much as the clocks were ahead. `TestWhatADeadTargetIsOwedIsErasedADayAfterARewind` shows that. It passes if `Recorded` goes back too, but that would change the ids.
