# NP15: `status` succeeded for some seconds after a blob node had been cut off from its peers

- Status: fixed
- Kind: false comfort
- Test: `TestStatusSeesAPeerThatHasJustFallenSilent` in internal/blob/blobserver, `TestStatusWaitsForABlobNodesSlowPeer` in internal/api
- Cost: For each `status`, every blob node makes one small call to each peer that shares its groups. While one is silent, `status` takes up to about 4.5 s longer

**How it showed.** On an idle cluster, `status` succeeded for 6.3 to 12.6 s after the partition, in six tries on 31bda0f. The outside check allows 12 s, and failed row 56.

**Cause.** A blob node knows of a peer what its last call to it showed, and an idle one calls only to compare. It looked again before it said that a step is unsafe, but not before it said that one is safe.

**Fix.** A node that is asked for its status pings its peers, and calls a step safe only if each has answered since it was asked.

It can wait for only 750 ms, since its own answer is due within 2 s, and that alone would make `status` flicker on a busy machine (K2). So it names such peers as `silent`, and the query node asks it again, up to six times in all,
as long as nothing else is wrong. An answer to an earlier ping counts for the current round. A peer so has about 4 s, which is twice what it has to answer for itself.

**Checked.** `rig_ops.py status`, unchanged, holds in rows 56 and 57.
