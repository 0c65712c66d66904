# RIP4: Nodes that returned after an accepted loss stopped every log

- Status: partly fixed: `recover` still calls every waiting log lossy
- Kind: availability
- Found by: a model's outside test
- Test: `TestNodesThatReturnAfterALossHoldBackNoIntactLog` in test/scenario. `TestALogThatWasLeftBehindMakesNoOtherSeemLossy` in internal/log/core is expected to fail
- Cost: OLD1's fix does not apply while a log node is silent

**How it showed.** Two of five log nodes were away, and a loss was accepted. The log nodes restarted, the two returned, and a third stayed down. None of 24 datasets took a batch, also after `--vouch`.

**Cause.** [OLD1](old1-logs-resume-on-disks-from-before-a-loss.md)'s fix took any log of an earlier history for a sign that all disks are old. These replicas had only been left behind, and their log had gone on with the silent node.

**Fix.** Such a log holds back the others only if every log node is heard, so that the later history is nowhere.

**What remains.** Logs that need `--vouch` wait for the silent node, or for `--accept-loss`, as before OLD1's fix. An operator vouches for a whole node, so that would also resume the replicas that were left behind. Vouching for single logs was not tried.
