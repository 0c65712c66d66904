# LST3: After `--end-replays`, repeats under old UUIDv7s take later events if stamps trailed

- Status: open
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAReplayIsRefusedAfterAPeriodThatEndedWhileStampsTrailed` in internal/writer is expected to fail
- Cost: none

**How it shows.** A backup that is 65 s old is restored, senders resume, and the period is ended at once. The repeats of a lost delete, drop and tenant's drop get 200, and take the later events. A replacement's does so even if stamps did not trail, which was not traced. The manual says that a replay after the period looks new, but the code means to refuse these.

**Cause.** `ReplayGuard.MayFollow` compares the key's time with `endedAt`, a stamp.

**Fix.** None was tried, since it changes a format. `EndReplays` could carry the agreed time, as `BeginEpoch` does, which changes a format.
