# Tenants, tokens and members

**The problem.** A token must be good on every node the moment it is made, a wrong one must never get 401 from a node that merely lags, and ingest and
queries must go on while the control log is down. And the log may order any append twice, the second copy arbitrarily late.

## Checking a token

| Option | Why not |
| --- | --- |
| Ask the control log on each call | Puts it on the data path. |
| Signed tokens | Revocation needs a replicated list anyway, and a node's copy of the key could then mint tokens. |
| Put the token's log position in it, and say 401 without asking if the view is past that | Saves a round only on wrong tokens. A malformed one would get 401 from a cut-off node, where the contract says 503. |
| **A full copy on each node. On a miss, ask what is committed, catch up, and look again** | Chosen. A known token costs a SHA-256 and a map lookup. |

The log lets many questions share one round, so a flood of wrong tokens can't multiply rounds. The price: a node that starts while the control log is down
can verify nobody, and says 503 until it is back.

Revocation just follows the log. With each of three log nodes killed or paused right before the call (one run each, on a shared machine), the call took
0.01 to 0.02 s after a kill and 1.5 to 1.8 s after a pause, and both query nodes refused the token within 24 ms of its reply.
That was before subscriptions [rested](large-fleets.md): it may now take a second, and about three when the control log's sequencer is paused.

## Repeats

The records look idempotent ("put tenant", "add token"), and that was the first idea. They are not once time passes: a late copy of "add token" undoes a
revocation, and a late "drop tenant" destroys a new tenant of that name. Comparing versions would stop that, but a repeat would then be refused after its first copy had
succeeded, and thousands of tenants made at once would collide. So the state remembers the last 1,024 request ids, and each record says what was committed
before it was sent. One that is older than the memory is void, with its outcome unknown. `TestLateRepeatsChangeNothing` replays a history both inside and outside the memory.

Members do compare a version, because "enough hosts remain" is checked against the whole list, part of which is in the cluster file and not in the log.

## Dropped tenants

"Any id that was given out and is not alive" needs no state. But this answer destroys data, so the state lists dropped ids outright: a few bytes each.

## Finding the control log

The list of members is in a log that lives on members. The first wiring started every node from the founders alone, which works until the last founder has been
replaced. Now the log nodes in the cluster file serve as hints of where to ask. `TestHostsOutliveTheirFounders` replaces all six storage nodes and starts from cold.

Views hold no pins. The replicas run the state machine, so a view that meets a gap asks them for a snapshot, and whoever appends can trim.
