# CI12: A test raced the moves of its logs

- Status: fixed
- Kind: flaky test
- Found by: two runs of CI on 112d4596
- Test: `TestNodesThatReturnAfterALossHoldBackNoIntactLog` in test/scenario
- Cost: none

## How it showed

[RIP4](rip4-returning-nodes-stopped-every-log.md)'s test waited in vain for any log to resume. It did so in 9 of 10 runs on crowded cores, and in none of 12 on quiet ones.

## Cause

The test was wrong. It kept two of five log nodes away, accepted a loss, and restarted all but a third. It took for granted that some log had no replica on that one. But with a test's timers a silent node is replaced after 5 s, and then every log is on the three that are left. `recover` showed that for all 17 logs, and a pause of 15 s brought it about too. Such logs must wait for their silent voter or an operator (RD2), since their other disks may be old.

By then the logs that the loss had left on one node had their replicas again, so the bug's trigger was gone as well.

## Fix

Only one log node runs while the loss is accepted, so no log can move. The test now wants all eight logs that it has no part in, where it wanted one. It then brings that node back, and wants every log to serve.

It passed 30 runs with the race detector, five at once on six cores. Without RIP4's fix it failed 4 of 4.

Another model checked the change, and found the old test wrong and the new one stricter. It passed 42 of 42 there. A log node that stalls for over 5 s before the first power cut would still move logs, and fail it. Like the old one, it sends no events.
