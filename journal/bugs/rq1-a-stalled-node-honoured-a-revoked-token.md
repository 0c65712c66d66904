# RQ1: A paused or starved node honoured a revoked token

- Status: partly fixed: for a node that is cut off from the control log, no fix is possible
- Kind: security
- Found by: a model's fault test
- Test: `TestAPausedNodeAsksTheLogBeforeItAcceptsAToken`, `TestANodeThatKeepsStallingDoesNotTakeTheLogForDown`, `TestAStarvedNodeWaitsLongerForTheLog`, `TestARevocationReachesANodeWhoseEveryAnswerComesTooLate`, `TestLateAnswersDelayGoodTokensAndLetNoRevokedOneIn`, `TestARevocationReachesANodeWhoseAnswersHaveJustTurnedLate` and `TestKnownTokensStayGoodWhileTheControlLogIsDown` in internal/control; `TestARevocationReachesANodeOrNamesIt` and `TestANodeThatHasSleptAsksTheLogBeforeItAcceptsAToken` there. Expected to fail: `TestANodeThatIsCutOffRefusesARevokedToken`
- Cost: Only a node that has stalled, is starved or gets late answers pays, and only if its view has gone unconfirmed for 4 s. Its requests then ask the control log first. If that is down as well, they wait up to 3 s each until the node has run for 3 s without a stall. A starved node needs up to 16 s, and says 503 meanwhile, as does one that never stops stalling. It also takes up to 6 s, in place of 1.5 s, to turn to its peers for the control state. While answers take over 2 s, requests wait for the next, and get 503 after 18 s. If such a log then goes down, that lasts for twice its last delay and 4 s more. A node whose view is overdue keeps one more read open.

## How it showed

In [K9](k9-collapse-of-a-starved-fleet.md)'s run of 300 processes on 8 cores, an ingest node took a token at least 5 s after its revocation, with no fault in force.
The node was stalling for up to 2 s at a time, and had logged 12 s earlier that it could not read the control log.

No starvation is needed. Pause a node, revoke a token, wait 5 s and resume it: a request that is served before the view has caught up is accepted.

## Cause

A token that the view held was accepted however old the view was. That is meant for a node that cannot reach the control log. It also covered one that could, and had not been running to hear from it.

## Fix

A view vouches for a token (`internal/control/trust.go`) in two cases only:

1. A majority confirmed it less than 4 s ago, counted from when the question was sent.
2. The log is out of reach: the view is older than that, although the process has run for the last 3 s with no stall of over a second. Starvation stretches both times up to fourfold, as in [RF1](rf1-starved-nodes-gave-healthy-peers-up.md), and so the timeout of the periodic confirmation.
   And no late answer has come lately.

Otherwise the request asks the log, as for an unknown token. If no answer comes and the second case still does not hold, it gets 503.
A node that runs unhindered passes from the first case straight to the second, so an outage of the control log delays none of its requests.

A timeout once counted as silence, so a node whose every answer came late never saw one. Now a view that is overdue leaves one question open for up to a minute. A late answer is applied, and shows that the log is up.
For twice its delay and 4 s more, or until a prompt answer, the second case does not hold. A request then waits for the answer to a question that was sent at most 4 s before it arrived.

A suspended machine's monotonic clock stands still, so its node noticed no stall. Ages now go by the wall clock too, whichever has moved further. The test stands in for the clocks: no machine was suspended.

The run of 300 processes was not repeated with the fix.

## The call asks each node

That left the first late answer, below. So the revoking call (`internal/control/revocation.go`) waits up to 5 s for every ingest and query node to show that it has read the record, and names those that have not, dead ones too.
A plain `{}` thus means that every node refuses the token. The commands and the Go client make any name an error.

The reply is 200 either way. A 503 would have clients repeat a call that has succeeded, for as long as one of up to 1,500 nodes is down.

## What cannot be done

**The first late answer.** Take two runs that are alike until some moment. In one the log then goes down. In the other a token is revoked, and from then on everything takes 7 s to reach the node, from the log and from its peers.
For those 7 s the node sees the same in both, so it does the same. Row 136 has it serve a request at the sixth second, and row 64 has it refuse. No rule keeps both.
Holding requests back until the doubt is settled would stop all ingest and queries at the start of each outage, for as long as the latest answer that is allowed for.

The same holds for as long as a node hears neither from the log nor from a peer that has.

**A machine whose clocks both stand still,** as a paused virtual machine's may, sees what one that was never paused does. It is out of date until its next confirmation, which is due within a second. The revoking call names it.
