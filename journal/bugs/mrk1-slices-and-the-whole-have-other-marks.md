# MRK1: A large `_bulk` without ids counted twice after the key window, on a node of another size

- Status: fixed
- Kind: wrong answer
- Test: `TestALargeRequestCountsOnceAfterTheKeyWindowOnANodeOfAnotherSize` in internal/gateway/elastic
- Cost: a node that saves a request in slices parses its documents without ids once more, for their times. A large request's batches are not forwarded
- Format: section 244, from cluster version 4

A node that can't hold a request saves it in slices, each under a key of its own. A receipt under the request's key settles that way for all tries. Once the receipt was forgotten, a larger node saved the request whole, since the stored rows had the [marks](../marks.md) of the slices' keys. The same went the other way round.

**The fix.** The receipt that says "in slices" now carries the request's event times, so its shard calls for a lookup after it has forgotten the receipt. Each way then also looks for the other's marks, and makes the receipt again if it finds one. From there the request is handled as within the window. See `internal/writer/slices.go`.

Marks with a prefix for the request and a suffix for the slice would not have been enough. A slice's key leads to another shard than the request's, so the request's shard had no forgotten time.
