# A2, A3, NR5: After an accepted loss, tenant ids were used again, running nodes ignored the control log, and revocations were undone

- Status: fixed
- Kind: security
- Test: `TestAcceptedLoss` and `TestAcceptedLossKeepsWhatRunningNodesKnow` in test/scenario, `TestTheListOfMembersIsNewerThanAnyThatWasLost` in internal/control
- Cost: none

**How it showed.** A new tenant read a lost one's events (A2). Running nodes were past the log's end, and so ignored later revocations (A3).

**Cause.** Positions, and the counter of tenant ids, went back with the log.

**Fix.** Positions and tenant ids [skip to a later history](../log-operator-recovery.md), and every view meets a gap and reloads. Both reproductions hold with `--accept-loss`.

That reload made every node forget what it still knew (NR5): revoked tokens were good again, tenants vanished, and the list of members could go back to nodes that were long gone.
Every node follows the whole control log, so the planner now hands the survivor the latest state that any of 17 nodes has, and the log goes on from that. In case that is still behind some
storage node's, the list of members gets a version above all that were lost, since such a node refuses an older list.
