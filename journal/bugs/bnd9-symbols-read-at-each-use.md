# BND9: one tenant's remote writes stopped all others'

- Status: fixed
- Kind: outage
- Found by: a model's outside test of fe104f07
- Test: `TestALongSymbolIsReadOnce` and `TestAPauseEndsAParseOfAnySeries` in internal/event/samples

**How it showed.** Four requests of 7 MiB, whose series took turns between two symbols of 2 MiB, held an ingest node's processors for minutes.

**Cause.** Each use of a symbol checked and hashed its whole text, and the parser neither yielded nor stopped.

**Fix.** The builder remembers each long value by its place in the request, so a label reads it once. The parser also counts its work. Every few milliseconds it yields its processor, and it ends if its sender has left or the time for a save has passed. A bound on the expanded size was not chosen, since it would refuse many series that share one long label.

**Cost.** A map entry for each label's value of 512 bytes or more. Not measured.
