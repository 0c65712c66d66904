# SIK1: A slow parse used up the time that its batch had for the log

- Status: fixed
- Kind: refusal
- Test: `TestASlowParseLeavesTheLogItsTime` in internal/ingest
- Cost: a batch that goes again has 15 s for the log in each try, where it had them in all

**How it showed.** `TestHostileClients/bombs` got 503 "log unavailable" for a batch of 64 MiB, under the race detector [on stolen processors](../room-in-ci.md#a-run-on-stolen-processors).

**Cause.** A large batch is parsed before its 15 s begin. This one is 64 zstd frames, and the first says that it has 1 MiB, so it passed for small. It also creates its dataset, so it was parsed within those 15 s, before the log was asked for its route. That call then failed at once. The new test gives the same message. The failed run itself left no trace to confirm it by.

**Fix.** Each wait for the log has a time limit of its own, which starts after whatever parsing came before. A better estimate would not do, since gzip and streamed zstd don't tell their size.

**What stays.** A keyed batch that is sent in under 128 KiB and passes for small is forwarded, and its gatherer has 15 s for everything, parsing included. That limit is what finds a stuck gatherer.
