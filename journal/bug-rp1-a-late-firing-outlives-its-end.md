# RP1: A `firing` that reached an Alertmanager after its `resolved` stayed for two hours

- Status: partly fixed
- Kind: wrong answer
- Test: `TestALateFiringIsEndedAgain`, and the expected failure `TestALateFiringOfADeletedRuleIsEndedAgain`, in test/alerts
- Cost: for two hours after a rule last recorded an answer, each of its Alertmanager targets costs two reads of the log every 20 s, and a call if an alert has ended.
- Known issue: a call that says `firing`, held up by a paused node or a proxy, can reach an Alertmanager after the alert's end. The end is sent again within 20 s, unless the rule was deleted, the target removed, the labels erased, 100 later changes recorded or 1 MiB of earlier ones kept, or the end is two hours old. Then the alert stays there for up to two hours. `GET` and the history are right: silence the alert in the Alertmanager.

## How it showed

By reading. A stand-in is paused as it sends `firing`. The first evaluator returns, and sends `firing` and `resolved`. The stand-in wakes, its call lands, and its term ends before it reads the rule again.
The test puts the Alertmanager in the state that such a call leaves.

## Cause

An Alertmanager has no `seq`, and believes the last call. What fires was repeated, which mends a late `resolved`, but an end was sent once.

## Fix

Ends are repeated with what fires, for as long as a lease, as Prometheus repeats its own. They come from the rule's history, so any evaluator can send them.
Having the stand-in correct itself would not cover one that dies, nor a call that a proxy holds.

## What remains

The log forgets a deleted rule, a removed target and old changes once they are delivered. Keeping them for a lease changes what replay does with stored records, and what counts against `alert_state_bytes`. That was not attempted.
