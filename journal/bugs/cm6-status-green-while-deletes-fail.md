# CM6: Status was green while S3 refused deletes

- Status: fixed
- Kind: false comfort
- Test: `TestAStoreThatRefusesDeletesIsAProblem` in internal/retention
- Cost: none

**How it showed.** S3 answered 403 to deletes alone, as under a policy without `DeleteObject`. Nothing was erased or collected, yet `status` exited 0 with every node ready. That breaks promises 56 and 137.

**Cause.** The store's health was judged by reads and puts. A failed collection was only logged.

**Fix.** A retention worker is degraded once its deletes of a shard's garbage have failed for two rounds, and until that garbage has gone, whichever worker removed it. This goes by real deletes, because a probe would pass a policy or an object lock that covers only some names. Other roles stay ready, since they can do their jobs.

A store that refuses deletes therefore shows only once there is garbage. Any write makes some within minutes. Failed deletes of orphans are logged, and do not count.
