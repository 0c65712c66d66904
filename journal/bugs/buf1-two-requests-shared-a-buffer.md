# BUF1: two requests could share the buffer for their bodies

- Status: fixed
- Kind: wrong answer
- Found by: the race detector, in `TestEventsCountOnceByEveryWayInAndStayGone`. It came with ONC8's fix, and is in no release
- Test: `TestALookAtARepeatLeavesItsBodyToTheRequest` in internal/ingest

**How it showed.** Two requests wrote their bodies into the same bytes. So one could have saved the other's events, whichever tenant sent them.

**Cause.** `buildRepeat` parses a copy of a batch, which shares its body. Building a batch without ids gives the body back to its pool early, and the request then gave it back again. Until ONC8's fix, only batches with ids or without a pooled body came that way.

**Fix.** The copy only borrows the body. That costs nothing.

**Left, by reading.** A request's own build gives back a body of over 8 MiB early, or one that has a selection, unless it has ids. If such a request comes again after its key window and meets `value_bytes` or `field_names`, the second look finds no events, and the request gets 400 though it was saved. That has no test.
