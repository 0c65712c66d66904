# NP15: `status` succeeds for some seconds after a blob node has been cut off from its peers

- Status: open
- Kind: false comfort
- Test: `TestStatusSeesAPeerThatHasJustFallenSilent` in internal/blob/blobserver, expected to fail
- Cost: none
- Known issue: If other hosts can no longer call a blob node that `status` itself still reaches, `status` goes on succeeding for up to about 13 s. Before you take a node away, have it succeed twice, 15 s apart.

**How it showed.** On an idle cluster, `status` succeeded for 6.3 to 12.6 s after the partition, in six tries on 31bda0f. The outside check allows 12 s, and failed row 56.

**Cause.** A blob node knows of a peer what its last call to it showed, and an idle one calls only to compare. It looks again before it says that a step is unsafe, but not before it says that one is safe.

**What was tried.** No fix yet. Calling every peer for each `status` would shorten the lag to that call's timeout. It must not make `status` flicker on a busy machine (K2).
