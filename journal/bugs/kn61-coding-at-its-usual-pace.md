# KN61: Erasure coding had not been run at its usual age and size, with TLS, or across zones

- Status: fixed
- Kind: gap in the tests
- Found by: a model's check of coded blobs
- Test: `TestBlocksCodedAtTheUsualPaceOverTLSOutliveTwoHosts` in test/scenario, `TestCodedBlobsOutliveAnyThreeHostsOfAnyZones` in internal/blob/blobserver
- Cost: none

The first runs real processes with TLS and without `--hurry`. The blob nodes' clocks are set 61 minutes ahead, in place of waiting. It wipes three pairs of hosts in turn, and reads all events through an empty cache while each pair is down.
The second reads without each of the 35 sets of three hosts among seven in three zones, and twice rebuilds a host of each zone at once. Neither found a bug.
