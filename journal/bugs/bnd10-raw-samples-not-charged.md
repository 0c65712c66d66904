# BND10: raw samples of several queries passed the node's memory

- Status: fixed
- Kind: crash
- Found by: a model's outside test of fe104f07
- Test: `TestBoundsOfPromQL/made` in test/contract

**How it showed.** 32 clients asked for `up[6h]` over 3,000 series, and the node was killed.

**Cause.** The engine's points were bounded for each query, and charged to no account.

**Fix.** A series is charged before it is decoded: for the room to decode it, and for all its samples if the answer keeps them. The longest window is charged too. The script's node peaks at 282 MiB of 512.

**Cost.** Such queries now wait for each other. One of the script's 32 was refused.
