# HIS3: One host's blocked port held senders on the healthy hosts for up to 20 s

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestAnImpairedNodeGivesBackOnlyTheCallsThatAreStuck` in internal/log/logclient
- Cost: on an impaired ingest node, a batch that meets an election gets 503, where it would have waited

One host of three could not call the others' log ports. Healthy ingest nodes passed it small batches, and it kept them for 15 s, though it knew after 6 s that it was impaired. Its cordon turned away only later batches.

Every such batch waits in the log client, so the rule is there. While an ingest node is impaired, a call to a shard fails as soon as its log node is silent, or no sequencer is found. That frees the node's own senders too. A call that is only slow goes on, so that a starved node which misjudges itself repeats no work. The calls by which the node finds the logs again are spared.
