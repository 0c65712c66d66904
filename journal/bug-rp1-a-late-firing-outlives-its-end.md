# RP1: A `firing` that reached an Alertmanager after its `resolved` stayed for two hours

- Status: partly fixed
- Kind: wrong answer
- Test: `TestLateFiringsAreEndedInARealAlertmanager`, `TestALateFiringOfADeletedRuleIsEndedAfterARestart`, `TestALateFiringIsEndedAgain`, `TestALateFiringOfADeletedRuleIsEndedAgain` and `TestTheEndsOfADeletedRuleSpareItsNamesake` in test/alerts; `TestOnlyARulesOwnStraysAreEnded` in internal/alert/notify; those in internal/alert/watch_test.go and internal/shard/watch_test.go; `TestALateFiringOfADeletedRuleIsEndedAfterARestartWithoutGET` in test/alerts is expected to fail
- Cost: Alerts are repeated every 15 s in place of 20 s. While a rule's alerts fire, and for up to 2 h 40 min after, each of its Alertmanager targets costs a `GET` every 15 s, a record every 30 minutes, and a repeat of its recent ends. The first call waits for that record. A deleted rule keeps its name and those URLs in the log for as long, about 400 bytes of `alert_state_bytes`.
- Known issue: If an Alertmanager can't be read, as behind a proxy that refuses `GET /api/v2/alerts`, a `firing` that was held up and arrives after its `resolved` can fire there for up to two hours. That takes an end which is no longer at hand to be repeated: the rule was deleted or the target removed and the sending node has restarted since, or the labels were erased, or 100 later changes have pushed it out. Let the proxy pass `GET` and `generatorURL`; `shardlog_alert_deliveries_total{outcome="unchecked"}` grows while `GET` fails.
- Upgrade: The protocol is `shardlog-rpc/6`, so this build can't run beside an earlier one: stop every host, and then start the new build. Earlier builds can't read its Watch records. Alerts now have a `generatorURL`, and nodes call `GET /api/v2/alerts`: let any proxy in front of an Alertmanager pass both.

## How it showed

By reading. A stand-in is paused as it sends `firing`. The first evaluator returns, and sends `firing` and `resolved`. The stand-in wakes, its call lands, and its term ends before it reads the rule again.
The tests put the Alertmanager in the state that such a call leaves, or deliver a recorded call once more.

## Cause

An Alertmanager has no `seq`, and believes the last call. What fires was repeated, which mends a late `resolved`, but an end was sent once.

The first fix repeated ends from the rule's history, and for a removed target from memory. That failed wherever the end was no longer at hand:
after a restart that followed a deletion, once labels were erased, or when later changes had pushed it out.

## Fix

Nothing needs to remember the ends. The Alertmanager lists what it holds, and the rule says what fires. [The difference is ended](../internal/alert/notify/strays.go), every 15 s.
Each alert's `generatorURL` says whose it is, so another cluster's alerts under the same names are left alone.

What must be remembered is whom to ask. Before it calls, a sender records that [the target is watched](../internal/alert/watch.go) until the call's `endsAt` at least. The log keeps a watched target
through its removal and its rule's deletion, without any labels. A call that is held for longer than the watch carries an `endsAt` that has passed, and fires nothing.
A sender that is cut off from the log stops calling when its watch runs short. It used to try an old `firing` for 24 hours, each time with a new `endsAt`.

Ends are still repeated, for a receiver that takes `POST` only and for calls of the build before. The memory for that is now bounded in bytes.

## What would not work

- **Choosing `startsAt` and `endsAt`.** An Alertmanager merges two calls or replaces the first. Either way, one that arrives later with an `endsAt` in the future fires.
- **A short lease.** `endsAt` is promised an hour ahead, so that an outage does not look like a recovery.
- **Keeping the ends in the log.** Erased labels must not be kept, and a deleted rule's history is promised to go.

## Limits

A late call still fires until the next comparison, up to 15 s. The receiver has nothing to order calls by, so no sender can prevent that.
A receiver that does not serve the v2 API's `GET` gets only the repeats, and a metric says so. That part is open: to end an alert takes its labels, and only the Alertmanager may still have them. A rule keeps 64 targets at most, and gives up the oldest watches first.
A dropped tenant's rules are purged without a word to their targets, so its alerts lapse with their lease, late or not.
