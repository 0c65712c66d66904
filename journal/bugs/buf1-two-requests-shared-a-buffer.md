# BUF1: two requests could share the buffer for their bodies

- Status: fixed
- Kind: wrong answer
- Found by: the race detector, in `TestEventsCountOnceByEveryWayInAndStayGone`. It came with ONC8's fix, and is in no release
- Test: `TestALookAtARepeatLeavesItsBodyToTheRequest` in internal/ingest

**How it showed.** Two requests wrote their bodies into the same bytes. So one could have saved the other's events, whichever tenant sent them.

**Cause.** `buildRepeat` parses a copy of a batch, which shares its body. Building a batch without ids gives the body back to its pool early, and the request then gave it back again. Until ONC8's fix, only batches with ids or without a pooled body came that way.

**Fix.** The copy only borrows the body. That costs nothing.

**A suspected rest is no bug.** A request's own build gives back a body of over 8 MiB early, or one that has a selection, unless it has ids. A reading held that a later look would then find no events, and answer 400 for a saved request. But only shippers' requests get that look, and each comes with its decompressed text (`Request.Text`), which its gateway keeps until the reply. The look parses that text. `TestALookAtALargeRepeatFindsItsEventsAfterItsBodyIsFreed` in internal/ingest shows it. No second model has checked this yet.
