# HLD1: A dropped dataset's keys aged while another shard was down, so its events returned

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test
- Test: `TestARepeatAfterADropGetsItsReceiptWhileTheDirectoryIsSilent` in internal/ingest
- Cost: a keyed batch for a dataset whose route the node does not know takes one more read of the home, and three if the dataset was dropped

**How it showed.** A batch was saved, its reply was lost, and the dataset was dropped. Two of five log nodes were then down for three key windows. Every retry got 503, and the first to get through was saved as new, in 8 of 24 datasets.

**Cause.** A batch for a dataset that does not exist is first admitted by the quota on datasets, and listed. Both need the tenant's directory shard, which was down. The home served, so the key aged there. A [`Stall`](led1-keys-aged-while-the-home-was-down.md) covers only the dataset's own shards.

**Fix.** A keyed batch for a dropped dataset has its key looked up before it is routed, and gets its first receipt. A node that still has the route from before the drop forgets it when it fails to admit the dataset, so there the next try is answered.

To look only after the failure, as in [LED5](led5-a-retry-through-full-disks.md), would not do: that comes after 10 to 15 s, when many senders have hung up.

**A wrong guess.** The first suspicion was an ingest node that restarts while the control log is down, and can check no token. That held: it borrows another node's state within 5 s. By reading, one that can't has no witnessed time, so its heartbeats age nothing.
