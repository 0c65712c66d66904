# RP1: A `firing` that reached an Alertmanager after its `resolved` stayed for two hours

- Status: partly fixed
- Kind: wrong answer
- Test: `TestALateFiringIsEndedAgain`, `TestALateFiringOfADeletedRuleIsEndedAgain`, `TestTheEndsOfADeletedRuleSpareItsNamesake`, and the expected failure `TestALateFiringOfADeletedRuleIsEndedAfterARestart`, in test/alerts
- Cost: for two hours after a rule last recorded an answer, each of its Alertmanager targets costs two reads of the log every 20 s, and a call if an alert has ended. An Alertmanager is also called for up to two hours after its rule was deleted or it was removed, so it would end a like alert that another cluster sends under the same tenant and rule names.
- Known issue: a call that says `firing`, held up by a paused node or a proxy, can reach an Alertmanager after the alert's end. The end is sent again within 20 s, unless the labels were erased, 100 later changes recorded or 1 MiB of earlier ones kept, or the end is two hours old. After a rule is deleted or the target removed, only the node that sent the end repeats it (1,000 ends for each of 64 targets at most), and not if it restarts, or the rule had `erase_labels`, or a rule of that name has an Alertmanager. Where the end is not repeated, the alert stays there for up to two hours. `GET` and the history are right: silence the alert in the Alertmanager.

## How it showed

By reading. A stand-in is paused as it sends `firing`. The first evaluator returns, and sends `firing` and `resolved`. The stand-in wakes, its call lands, and its term ends before it reads the rule again.
The test puts the Alertmanager in the state that such a call leaves.

## Cause

An Alertmanager has no `seq`, and believes the last call. What fires was repeated, which mends a late `resolved`, but an end was sent once.

## Fix

Ends are repeated with what fires, for as long as a lease, as Prometheus repeats its own. They come from the rule's history, so any evaluator can send them.
Having the stand-in correct itself would not cover one that dies, nor a call that a proxy holds.

The log forgets a deleted rule and a removed target once their changes are delivered. So a sender that stops goes on repeating its last ends from memory (internal/alert/afterword.go).
It reads the rule before each call, and gives up if a rule of that name has an Alertmanager, whose next `firing` it could otherwise undo.

## What remains

That memory is lost in a restart. These ways to keep the ends in the log were considered, and not built:

- Recording the delivery a lease late needs no new format. But a deleted rule then keeps only the changes that the deletion made, the target shows as behind, and erasure waits for it.
- Keeping deleted rules and old changes for a lease changes what replay does with stored records, and what counts against `alert_state_bytes`. It needs a new kind of record.

Neither stops a call that is held for longer than the repeats last. An Alertmanager has nothing to order calls by, so no sender can rule that out.
