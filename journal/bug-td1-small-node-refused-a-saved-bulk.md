# TD1: A node that could not hold a `_bulk` said 413 although another had saved it, so its halves counted twice

- Status: partly fixed
- Kind: wrong answer
- Test: `TestANodeThatCannotHoldARequestLooksForOtherTries` in internal/api/elastic. `TestANodeThatCannotHoldABlockOfSnappyLooksForOtherTries` there is expected to fail
- Cost: A node reads a `_bulk` to its end before it says that it has no memory for it, and writes a record for each index. It says 503 instead if it can't, or if a node with more memory has saved any of the request
- Known issue: With ingest nodes of unequal memory, the repeat of a `_bulk` can get 413 from a small node although a larger one has saved it, or is about to. A shipper that then splits it counts its events twice. This is left only where the small node can't even decompress the body piece by piece: it is one block of snappy that does not fit, or so large when compressed that no room is left for the decompressor. Give all ingest nodes the same memory, or keep requests to a few MiB.

**How it showed.** It was left over from [SS4](bug-ss4-too-large-request-voided-no-other-try.md), and then shown on fake logs, both with a first try that was saved and with one that was held up.

**Cause.** Other tries are found by the request's key and its indexes. A node that ran out of memory while it read, decompressed or split the body had neither.

**Fix.** That node skims the body as a stream, for its hash and its indexes alone (`internal/api/elastic/unheld.go`). It voids the tries that are under way in each index, and says 413 only if none has been saved.

**What is left.** A block of snappy may refer to any of its earlier bytes, so it can't be decoded in less than its size. To answer 503 there would stop a shipper for good in a cluster whose nodes are all alike, where 413 is true.

**Other refusals of a batch** were reviewed with it, and left as they are. A 4xx says that *this* try changed nothing, and an earlier one whose outcome is unknown may still be saved.

- *A native batch* is saved at most once under its key whichever try gets in, and takes nothing else away. So only a sender that puts the same events under a new key, after an unknown outcome, can count them twice.
  The Go client keeps `ErrOutcomeUnknown` in such an error for that reason.
- *OTLP and Loki* tell their senders to drop a request that is refused, and to send the same bytes after a 429. An earlier try that gets in then counts once.
- *A `_bulk` that gets 429* must come again unchanged, as after a 503.
