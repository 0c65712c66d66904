# ELC1: A new cluster on slow disks repeats some first elections

- Status: fixed
- Kind: slow path
- Test: `TestANewClusterOnSlowDisksHasOneElectionForEachLog` in internal/log/sim
- Cost: none

A log's first election waits for its favourite, so that no handover follows. With disks that lag by up to 150 ms, one seed of five had 42 elections for 41 logs.

**Cause.** The other replicas waited only while the log was in epoch zero. The favourite's own campaign ended that, so if its votes were slow to become durable, another replica campaigned and won.

**Fix.** They wait while the log has no entry from any sequencer, for the same few tries as before.
