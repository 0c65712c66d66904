# SO1: While the first retention worker was down, deleted events outlasted erase_within in an orphan

- Status: fixed
- Kind: security
- Test: `TestAStandByCollectsAnOrphanInTimeForTheShortestErasure` in internal/retention
- Cost: up to three workers search for recent orphans every minute, where one did, and the others every 3 and 5 minutes

**How it showed.** By reading, and then in virtual time. With only a stand-by alive, an upload that never committed was still stored after the 4 minutes that an `erase_within` of 10 leaves for it. That breaks promise 75.

**Cause.** [CM8](cm8-orphans-outlast-erase-within.md)'s search came every minute only in the first worker of shard 0. The second took every third turn and the third every fifth, whether or not those ahead were alive.
With 2 min 15 s to commit and 5 minutes for the blob service, that made over 10 and over 12 minutes. And the death of one host can both leave the orphan and take the first worker.

**Fix.** All of that shard's workers search every minute. Searches may overlap safely, since the log decides what is an orphan.
To ask who is alive would not do: a dead worker loses its pin only when that is in the way, which in an idle shard is never.
