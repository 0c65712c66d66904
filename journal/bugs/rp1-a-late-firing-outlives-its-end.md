# RP1: A `firing` that reached an Alertmanager after its `resolved` stayed for two hours

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a late call stands until the next repeat. The fix after a tenant's drop takes cluster version 4
- Kind: wrong answer
- Test: those in internal/alert/repeat_test.go, test/alerts/late_test.go and test/alerts/strays_test.go; `TestADroppedTenantsTargetsGetTheirEnds` and `TestNoPutPushesOutATargetThatAwaitsAnEnd` in internal/alert. After a drop, `TestALateFiringIsEndedAfterItsTenantsDrop` and `TestADroppedTenantsEndsSpareItsNamesakesAlerts`
- Cost: Each alert's latest end stays in the log, and is sent every 15 s, for 2 h 10 min. A dropped tenant's rules and dashboards are purged up to 2 minutes later.
- Upgrade: A `PUT` that would take a rule past 64 targets, with the removed ones that are still owed something, is 422. It used to give up the oldest. Dropping a tenant now resolves its alerts.

## How it showed

By reading. A stand-in is paused as it sends `firing`. The first evaluator returns, and sends `firing` and `resolved`. The stand-in wakes, its call lands, and its term ends before it reads the rule again.
The tests put the Alertmanager in the state that such a call leaves, or deliver a recorded call once more.

## Cause

An Alertmanager has no `seq`, and believes the last call. What fires was repeated, which mends a late `resolved`, but an end was sent once.

The first fix repeated ends from the rule's history, and for a removed target from memory. That failed wherever the end was no longer at hand:
after a restart that followed a deletion, once labels were erased, or when later changes had pushed it out.

## Fix

[An end stays owed in the log](../owed-ends.md).

Two cases sent no end at all, to any kind of target. A dropped tenant's rules were purged unannounced, and are now deleted first. Their ends were at first not repeated, since the labels would outlast the drop by hours, and would end a namesake's alerts. That was a choice, and tag 210 has reversed it: the purge keeps only the ends, for as long as any deleted rule's. Before each repeat the sender reads the namesake's rule, and leaves out what fires there.
And a 65th target pushed out a removed one. Such a `PUT` is now refused.

The rest of this page describes ab18a17, whose fix that has replaced.

## The earlier fix

Nothing needs to remember the ends. The Alertmanager lists what it holds, and the rule says what fires. The difference is ended, every 15 s.
Each alert's `generatorURL` says whose it is, so another cluster's alerts under the same names are left alone.

What must be remembered is whom to ask. Before it calls, a sender records that the target is watched until the call's `endsAt` at least. The log keeps a watched target
through its removal and its rule's deletion, without any labels. A call that is held for longer than the watch carries an `endsAt` that has passed, and fires nothing.
A sender that is cut off from the log stops calling when its watch runs short. It used to try an old `firing` for 24 hours, each time with a new `endsAt`.

Ends are still repeated, for a receiver that takes `POST` only and for calls of the build before. The memory for that is now bounded in bytes.

Two more of their gaps were closed later. An end that 100 changes have pushed out of the history, as when many hosts recover at once, stays in that memory while `GET` fails, and is repeated in a call of its own.
A removed target is sent the ends from before its removal that the history still has, so those outlast a restart.

## What would not work

- **Choosing `startsAt` and `endsAt`.** An Alertmanager merges two calls or replaces the first. Either way, one that arrives later with an `endsAt` in the future fires.
- **A short lease.** `endsAt` is promised an hour ahead, so that an outage does not look like a recovery.
- **Keeping the ends in the log.** Erased labels must not be kept, and a deleted rule's history is promised to go.
- **A silence.** It needs only some of the labels, but it ends nothing, it would hide a namesake's alerts too, and it is another call that such a proxy may refuse.

## Why that left a gap

With `POST` alone, the only way to end an alert is to send all of its labels. Take a healthy run in which every call is answered, the rule is deleted or the labels are erased, and the node restarts.
Promise 111 says that the labels are then on no disk, and the restart has cleared them from memory. Now let a proxy deliver a `firing` once more, as the expected failure does.
Nothing that the cluster sees differs from the healthy run, so it has no labels in this one either. To close that, either the promise or the `GET` must give.

One part could be closed, and was not built: the log could keep ends for as long as some call has gone unanswered, or those that leave the history of a rule without `erase_labels`.
That takes a new record, and state that grows with every end for two hours, which `alert_state_bytes` would have to refuse at the cost of new alerts.

## Limits

A late call still fires until the next comparison, up to 15 s. The receiver has nothing to order calls by, so no sender can prevent that.
A receiver that does not serve the v2 API's `GET` gets only the repeats, and a metric says so. That part is open: to end an alert takes its labels, and only the Alertmanager may still have them. A rule keeps 64 targets at most, and gives up the oldest watches first.
A dropped tenant's rules are purged without a word to their targets, so its alerts lapse with their lease, late or not.
