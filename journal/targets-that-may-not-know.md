# Targets that may not know

Targets got only changes. So a target that was added knew nothing of what fired (U1), one that had heard an end in a lost history believed it (KN21), and a resolve that was given up was lost (U5). Each had been patched, or listed, by itself.

Full reconciliation was rejected beforehand: webhooks are promised every change in order, a record of what was told is rolled back too, and notices go out when the log can't record them. Nothing here was measured, since all of it is off the main path. It takes cluster version 4.

## Telling again

Adding a target and a rollback both mark what holds as untold. From there on it is a silence that has just ended: the next answer that bears an alert out records its firing again.

| Question | Options | Choice |
| --- | --- | --- |
| Where is the mark? | On the target, or on each alert | On each alert. With a mark on the target, an alert that is silenced just then would be told during its silence, or never. Muting is a silence too, so a muted restore needs no code of its own |
| Who gets the repeated change? | Everyone; a change for each target; a range of numbers in the target; a position | A position. A target notes the record that added it, and a change is for those added at or after its mark. Repeating to everyone would page people twice for an edit. A range is overwritten by a second rollback. A change for each target multiplies the history |
| When? | In the `PUT`, or at the next answer | At the next answer. The `PUT` may also change the query, and a restored firing may be long over |
| How is a rollback noticed? | A record of its own, or the rule's version | The version. The former note could be hidden by an edit or a delivery. Now every record that moves the version first compares its history with the log's, and a reader does the same |

A wrong guess: a rule's being unknown was first told again once the rule had "a gap". But a rule that is already unknown counts as covered by any evaluator, so with two evaluators it never had one. It now waits for a failed evaluation, or for two periods on the node's own clock.

The version 3 way stays in `retell_v3.go`, so that restoring a backup of the last release still pages before `finalize`.

## Notices of a lost node

The plan was to resolve the keys that a silent node could hold, which follow from its reading of the rule. But the key was a hash of the rule's last answer and last change. A rule that flaps has a new one every second, and the evaluator can't know which reading the silent node had. Keeping every recent key would also not survive a restart.

| Option | Why not |
| --- | --- |
| Remember recent keys in memory | Misses states that were never polled, and is lost with the evaluator |
| Key a notice by its sender | Exact and stateless, but a true notice and its record would be two pages |
| **Store the next name, and count it up only when it is used or skipped** | Chosen. Any reading has the present name or the one before |

The evaluator skips the name first, so that no true outage can have it when a resolve arrives late.

A second wrong guess was that only ranked nodes matter. A reserve that is cut off takes all the others for dead, stands in, and gives the same false notice. So the evaluator calls all seven readers, every 5 s, and only for shards with a rule that notifies PagerDuty.

At first a node that could read the log while no peer heard it held a name that was never resolved. Now [each round skips again](bugs/kn15-pagerduty-alerts-stayed-open.md).

## A host that can't reach a target

The checker's fault `webhook-out` showed that such a host kept its rules' changes until the fault ended. Handing the rules over would flap for every dead receiver. `TCP_USER_TIMEOUT` would also cut off a slow reader of a large body. So after a second without a reply the node tries a new connection, and if that fails too, a query node on another host makes the call. One run of that fault passed, with a worst stall of 3.4 s.
