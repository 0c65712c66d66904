# KN33: Beside a lost zone, one more lost host stops its logs

- Status: a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): with three replicas, a log that has lost two refuses calls until one is back
- Kind: hang
- Found by: the manual's own list of limits
- Test: `TestALogOutlivesOneMoreHostBesideALostZone` in internal/log/sim is expected to fail
- Cost: none

**Cause.** While one of three zones is away, a log with three replicas has two, and needs both. It resumes when that host is back.

**Why the third is not rebuilt.** Two of three voters would then be in one zone, and could acknowledge a record alone. If the first zone returned and that one were lost before the log had moved back, the loss of a single zone would lose data. So that stays an operator's choice, by a forced removal.

**What would work.** Five voters, two in each zone that is left: every majority is in two zones, and one more host may go. `--replicas 5` gives that only to the logs that had one voter in the lost zone.
Growing to five and shrinking back passes through four voters with two in a zone, which needs another kind of joint configuration than the one for a swap. That was not built.

**Why this is a limit.** The log has lost two of its three replicas, which is outside promise 36. Its callers are refused, so nobody is told anything false, and it resumes within 5 s of the host's start (`TestALogThatWaitsResumesOnceAMissingNodeStarts`).
With three replicas no node can do better, since these two histories look the same until their last step:

1. Zone x is lost for good, and later one host of zone y dies. Only a third voter in y or z keeps the log going.
2. Zone x is cut off, and returns just as the zone with that third voter is lost. The records that its two voters alone had acknowledged are gone.
