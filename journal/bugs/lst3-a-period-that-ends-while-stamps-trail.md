# LST3: After `--end-replays`, repeats under old UUIDv7s take later events if stamps trailed

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAReplayIsRefusedAfterAPeriodThatEndedWhileStampsTrailed` and `TestAReplayIsRefusedAfterAPeriodThatEndedBeforeFinalize` in internal/dataset

**Settled.** No cluster ends a period under version 2 any more. Where one did, an old key is refused for as long as service, and not that stamp, shows the period to be recent. [Repeats by position](../repeats-by-position.md) has the rule.

The rest of this page is from before that.

**How it shows.** A backup that is 65 s old is restored, senders resume, and the period is ended at once. The repeats of a lost delete, drop and tenant's drop get 200, and take the later events. A replacement's does so even if stamps did not trail. The manual says that a replay after the period looks new, but the code means to refuse these.

**Cause.** `ReplayGuard.MayFollow` compares the key's time with `endedAt`, a stamp. A replacement was checked only if it named the epoch.

**Fix.** `EndReplays` carries the agreed time, as `BeginEpoch` does. A replacement under a UUIDv7 is checked whether or not it names the epoch.

**What remains.** Cluster version 2 can't carry that time. `TestAReplayIsRefusedAfterAPeriodThatEndedBeforeFinalize` is expected to fail.
