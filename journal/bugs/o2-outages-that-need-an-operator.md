# O2, O3, O4, O5, A18: Outages that the runbook could not end

- Status: fixed. For O3's need of an operator, no fix is possible
- Kind: hang
- Test: `TestALogNodeRestartsWhileAnotherIsDead`, `TestOneCommandResumesEveryLogAfterAPowerCut`, `TestNodesStartWhileTheControlLogIsDown` and `TestAcceptedLoss` in test/scenario; `TestStatusGoesByTheFileUntilTheControlLogIsRead` in internal/api. `TestTwoOfThreeResumeAloneAfterAPowerCut` in internal/log/sim is expected to fail
- Cost: O3 still needs one command

**How it showed.** With one log node dead, a restart of another stopped everything (O2). So did a power cut from which one did not return (O3), and a restart while the control log was out (O4).
With two of three gone, the vouch did nothing (O5). After a power cut, `status` and `vouch` knew only the founders (A18).

**Fix.** [Pledges](../log-pledges.md) close O2, and borrowing the control state from a running node O4. [`recover`](../log-operator-recovery.md) ends O3 with `--vouch` and O5 with `--accept-loss`, and goes by the cluster file.
`status` still listed only the founders, and now goes by the file too until it has read the control log.

O3 can't do without the operator. Take A silent, and B and C restarted with equal logs. Either that is all that there ever was, or A and B committed more while C was away, and B's disk was then rolled back.
B and C hold the same bytes in both, and only in the first may they go on.
It is the same if C has kept running, since it may have been cut off or merely behind. If C was the sequencer, A and B may have elected another just before they went down. Clients can show that a disk is old, but never that it is current.
