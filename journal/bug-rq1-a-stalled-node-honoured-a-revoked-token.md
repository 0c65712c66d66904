# RQ1: A paused or starved node honoured a revoked token

- Status: partly fixed
- Kind: security
- Test: `TestAPausedNodeAsksTheLogBeforeItAcceptsAToken`, `TestANodeThatKeepsStallingDoesNotTakeTheLogForDown`, `TestAStarvedNodeWaitsLongerForTheLog` and `TestKnownTokensStayGoodWhileTheControlLogIsDown` in internal/control; expected to fail: `TestARevocationReachesANodeWhoseEveryAnswerComesTooLate` there
- Cost: Only a node that has stalled or is starved pays, and only if its view has gone unconfirmed for 4 s. Its requests then ask the control log first. If that is down as well, they wait up to 3 s each until the node has run for 3 s without a stall. A starved node needs up to 16 s, and says 503 meanwhile, as does one that never stops stalling. It also takes up to 6 s, in place of 1.5 s, to turn to its peers for the control state.
- Known issue: A node that runs without stalls, but gets no timely answer from the control log, takes the log for down and honours the tokens that it knows until news of a revocation arrives. If the log is only very slow, that can be over 5 s. An answer is late after 1.5 s, or up to 6 s on a starved node. After revoking a token on an overloaded cluster, check that `status` calls every node ready 15 s later, and stop any that it does not.

## How it showed

In [K9](bug-k9-collapse-of-a-starved-fleet.md)'s run of 300 processes on 8 cores, an ingest node took a token at least 5 s after its revocation, with no fault in force.
The node was stalling for up to 2 s at a time, and had logged 12 s earlier that it could not read the control log.

No starvation is needed. Pause a node, revoke a token, wait 5 s and resume it: a request that is served before the view has caught up is accepted.

## Cause

A token that the view held was accepted however old the view was. That is meant for a node that cannot reach the control log. It also covered one that could, and had not been running to hear from it.

## Fix

[A view vouches for a token](../internal/control/trust.go) in two cases only:

1. A majority confirmed it less than 4 s ago, counted from when the question was sent.
2. The log is out of reach: the view is older than that, although the process has run for the last 3 s with no stall of over a second. Starvation stretches both times up to fourfold, as in [RF1](bug-rf1-starved-nodes-gave-healthy-peers-up.md), and so the timeout of the periodic confirmation.

Otherwise the request asks the log, as for an unknown token. If no answer comes and the second case still does not hold, it gets 503.
A node that runs unhindered passes from the first case straight to the second, so an outage of the control log delays none of its requests.

The run of 300 processes was not repeated with the fix.

## What is left

To a running node, a log whose answers all come late looks the same as one that is down, until they come. It must serve in the second case and refuse in the first, so no rule keeps both promises. More patience only moves the line, and refuses good tokens for longer in each outage.

Stalls are measured by the monotonic clock. If a suspended machine's stands still, the node notices none, and is out of date until its next confirmation, which is due within a second. No test covers that.
