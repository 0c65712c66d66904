# ELC1: A new cluster on slow disks repeats some first elections

- Status: open
- Kind: slow path
- Test: `TestANewClusterOnSlowDisksHasOneElectionForEachLog` in internal/log/sim, which is expected to fail
- Cost: a later start for those logs

A log's first election waits for its favourite, so that no handover follows. With disks that lag by up to 150 ms, a campaign can end before its votes are durable, and is made again. One seed of five had 42 elections for 41 logs. With lags of up to 40 ms there is one for each log.

The test was first written with 150 ms, and lowered to 40 when it failed. Both now run.
