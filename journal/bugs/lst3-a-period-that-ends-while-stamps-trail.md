# LST3: After `--end-replays`, repeats under old UUIDv7s take later events if stamps trailed

- Status: partly fixed: not for a period that was ended before `upgrade finalize`
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAReplayIsRefusedAfterAPeriodThatEndedWhileStampsTrailed` in internal/writer
- Cost: ending the period needs the agreed time. A replacement under a UUIDv7 takes one more read of the log
- Format: section 185 in EndReplays, from cluster version 3

**How it shows.** A backup that is 65 s old is restored, senders resume, and the period is ended at once. The repeats of a lost delete, drop and tenant's drop get 200, and take the later events. A replacement's does so even if stamps did not trail. The manual says that a replay after the period looks new, but the code means to refuse these.

**Cause.** `ReplayGuard.MayFollow` compares the key's time with `endedAt`, a stamp. A replacement was checked only if it named the epoch.

**Fix.** `EndReplays` carries the agreed time, as `BeginEpoch` does. A replacement under a UUIDv7 is checked whether or not it names the epoch.

**What remains.** Cluster version 2 can't carry that time. `TestAReplayIsRefusedAfterAPeriodThatEndedBeforeFinalize` is expected to fail.
