# K4: A query node replayed two million records although a checkpoint past all of them had been written

- Status: fixed
- Kind: hang
- Test: `TestAReaderThatIsFarBehindTakesALaterCheckpoint` and `TestACheckpointThatIsSlowToLoadIsLoadedInTheEnd` in internal/replay
- Cost: one question a second while a query waits for a reader that is 100,000 positions behind

**How it showed.** `TestTakeoverAgainstTrimming` at full size timed out its queries. The journal also admitted that a checkpoint which takes over 5 s to load was never loaded.

**Cause.** A reader looked for a checkpoint only as it started, and gave each load a fixed time.

**Fix.** While a waiter is far ahead of the reader, the reader looks for a later checkpoint each second. It loads that before it gives up its own state, so an unreadable one costs no progress. The time allowed for a load doubles with each failed start, up to eight times.
