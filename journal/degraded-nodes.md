# A status that tells the truth

**Problem.** `status` called every node ready with wrong S3 credentials, with full disks, and with blocks gone. Readiness meant only "has started".

**Why not simply fail readiness.** `up` waits for its nodes to be ready. A cluster with full disks would then never come up, and nobody could drop the data that fills them. So there are two
kinds of "no": still starting, and *degraded*. Both are 503 on `/readyz` and red in `status`. `up` waits only for the first, and the proxy still uses a degraded node when it has no better one.

**The blob store.** Probing it from every node would have 1,500 query nodes each hold a connection to every blob node. Judging by failed calls alone never recovers on an idle node, and flaps on
one failure. So a failed call starts probes, which go on until one succeeds. Only S3, which has no nodes of ours to report on themselves, is also probed on a timer. A write probe is as large as the
put that failed, up to 1 MiB: a nearly full disk takes a few bytes and refuses every block.

**Lost blocks.** Blob nodes compare with each other, so they can't notice an object of which no copy is left. Only the log knows that it should exist. Retention workers already hold each
shard's state, so they list its blobs and look for live blocks that are not there. A block counts as missing only if reading it fails too and the log still names it afterwards, since listings
can be incomplete and blocks are collected all the time.
