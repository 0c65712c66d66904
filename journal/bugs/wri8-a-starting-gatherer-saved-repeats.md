# WRI8: An ingest node that had just started saved stored and deleted events again

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAShardVoidsWhatANodeWithAStaleViewHasPrepared` in internal/gateway/elastic, and `TestANodeGathersNothingUntilItHasLoadedItsLimits` in internal/ingest
- Cost: 2 bytes in each block's record and each claim. A batch with ids that meets the moment of `finalize` gets 503
- Format: section 245 and the outcome `OldVersion`, from cluster version 5

In an upgraded cluster, one restart of an ingest node turned 2,000 documents into up to 2,005 rows, and brought up to 8 deleted ones back.

**The cause.** The cluster file keeps the founding version, and a view gave that until it had loaded. A request from a client waits for the view, to have its token checked. A batch from a peer did not. So the node gathered at version 3, wrote no marks, and the shard asked for no lookup. It also went by the default quotas.

**The fix.** A node declines to gather until its view has loaded. The paths that wrote without marks are gone. And since any view may be stale, blocks and claims name the version that they were prepared for, and a shard voids those below the highest that it has heard. The writer then takes the new version from that verdict. See `internal/shard/version.go`.
