# CI11: Two tests raced a timer and a first batch

- Status: fixed
- Kind: flaky test
- Found by: a run of CI on ad43de99
- Test: the two below
- Cost: none

Each failed once. Both causes are from reading, and neither failure was reproduced.

`TestASilentBrokerHoldsUpOnlyItsOwnPartitions` asked the silent broker with retries. Those go on for 30 s, which is also how long a silence lasts, so the last one could really connect, and time out. Now the first try must be refused. That passed 200 runs at once on four cores.

`TestCompactionRacingRetention` starts its senders and its deleter at random moments. A delete that came before every batch was refused for its unknown field, as the manual says. The deleter now waits for the first batch's reply.
