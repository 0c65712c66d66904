# RUN1: A rewind undid an expiry from before the leap

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test
- Test: `TestARewindUndoesOnlyTheExpiryOfTheLeap` in internal/writer
- Cost: events that expired too early don't return if an earlier, shorter retention reached their times

## How it showed

A retention of 1 h expired events, and was lengthened. The clocks leapt 10 minutes, and the time was confirmed. After `backup --rewind` and a restore, the events were back. d33a325 held in the tester's one run.

## Cause

[ADM5](adm5-a-rewind-brought-back-expired-events.md)'s fix let every expiry fall by the leap, once the witnessed time had leapt too. Only the present retention bounded that.

## Fix

Each earlier retention bounds it too, as of the time when it ended, or the true time if that is earlier. The home's audit trail has both, so nothing new is stored, and backups that are already made are restored rightly. What has left a full trail is taken to have been as short as can be.
