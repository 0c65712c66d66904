# TD1: A node that could not hold a `_bulk` said 413 although another had saved it, so its halves counted twice

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a request that refers back further than its node has room for gets 503. **Since then,** this counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: wrong answer
- Found by: a model's review
- Test: `TestANodeThatCannotHoldARequestLooksForOtherTries`, `TestANodeThatCannotHoldABlockOfSnappyLooksForOtherTries` and `TestANodeThatCannotSkimARequestDoesNotCallItTooLarge` in internal/api/elastic. `TestABlockOfSnappyIsReadThroughAWindow` and `TestTheEdgeOfSnappysWindow` in internal/api/intake. `TestASmallNodeSavesALargeBulkRequestOnce` in test/contract. `TestARequestThatDoesNotUseItsLongWindowIsSaved` in internal/api/elastic. Expected to fail: `TestARequestWhoseWindowDoesNotFitGetsAFinalAnswer` in internal/api/elastic
- Cost: A node reads a `_bulk` to its end before it says that it has no memory for it, and writes a record for each index. It says 503 instead if it can't, or if a node with more memory has saved any of the request. A request that it can't even skim gets 503 at every try, also where all nodes are alike, until its sender makes it smaller: a frame of zstd whose window does not fit and that refers back over 8 MiB, or a block of snappy that refers far back and does not fit twice over

**How it showed.** It was left over from [SS4](ss4-too-large-request-voided-no-other-try.md), and then shown on fake logs, both with a first try that was saved and with one that was held up.

**Cause.** Other tries are found by the request's key and its indexes. A node that ran out of memory while it read, decompressed or split the body had neither.

**Fix.** That node skims the body as a stream, for its hash and its indexes alone (`internal/api/elastic/unheld.go`). It voids the tries that are under way in each index, and says 413 only if none has been saved.

**A body that can't be skimmed.** A block of snappy may refer to any of its earlier bytes. The reference encoder and its ports stay within 64 KiB, so a block is skimmed through a window of that size (`internal/api/intake/snappy.go`).
Some encoders go further, such as klauspost/compress, so the earlier text is kept too, compressed in pages of 4 KiB. A frame of zstd gets the window that it asks for. Both are then [saved in slices](sk2-bulk-items-refused-for-a-nodes-memory.md#slices).
A node may still have no room for that: at 128 MiB, for a window of 64 MiB, which is eight times what HTTP allows. It then tries with 8 MiB, which does for a frame that refers no further back. Otherwise it has not looked for other tries, so it says 503, which claims nothing.
That holds up a shipper which no node has room for, although 413 would be true there. But a node can't know what memory the others have, or had at the first try.

**Other refusals of a batch** were model-reviewed with it, and left as they are. A 4xx says that *this* try changed nothing, and an earlier one whose outcome is unknown may still be saved.

- *A native batch* is saved at most once under its key whichever try gets in, and takes nothing else away. So only a sender that puts the same events under a new key, after an unknown outcome, can count them twice.
  The Go client keeps `ErrOutcomeUnknown` in such an error for that reason.
- *OTLP and Loki* tell their senders to drop a request that is refused, and to send the same bytes after a 429. An earlier try that gets in then counts once.
- *A `_bulk` that gets 429* must come again unchanged, as after a 503.
