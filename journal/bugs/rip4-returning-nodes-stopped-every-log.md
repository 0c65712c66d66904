# RIP4: Nodes that returned after an accepted loss stopped every log

- Status: fixed
- Kind: availability
- Found by: a model's outside test
- Test: `TestNodesThatReturnAfterALossHoldBackNoIntactLog` in test/scenario, `TestALogThatWasLeftBehindMakesNoOtherSeemLossy` and `TestALogThatWasGivenUpStaysSoAndHoldsBackNoOther` in internal/log/core
- Cost: none

**How it showed.** Two of five log nodes were away, and a loss was accepted. The log nodes restarted, the two returned, and a third stayed down. None of 24 datasets took a batch, also after `--vouch`.

**Cause.** [OLD1](old1-logs-resume-on-disks-from-before-a-loss.md)'s first fix took any log of an earlier history for a sign that all disks are old. These replicas had only been left behind, and their log had gone on with the silent node.

**Fix.** [Each log is judged by itself](../each-log-shows-its-age.md). One that was given up never resumes, even after `--vouch`, and holds back no other. So `recover` offers `--vouch` for the rest.
