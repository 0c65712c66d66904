# SK2: A large `_bulk` for several indexes was answered 200, with sound items refused for the node's memory

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a request that does not fit its node even when compressed gets 413, with nothing saved. **Since then,** this counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: lost data
- Found by: a model's review
- Test: `TestARequestForSeveralIndexesIsTooLargeAsAWhole` and `TestSmallDocumentsAreNotRefusedForErrorsThatTheyLack` in internal/api/elastic. For slices, `TestARequestThatIsTooLargeForItsNodeIsSavedInSlices`, `TestNodesOfAnySizeFollowTheFirstTry` and `TestABadActionInTheLastSliceSavesNothing` there, and `TestASmallNodeSavesALargeBulkRequestOnce` in test/contract. Expected to fail: `TestARequestThatDoesNotFitEvenCompressedIsSaved`
- Cost: Where one of several indexes has 1 MiB or more, the costliest is saved before the others begin. A request in slices takes a key for each slice and index, and is not judged anew if a quota refused it all
- Upgrade: After `upgrade finalize`, a `_bulk` that is too large for its node is saved in slices, where it got 413.
- Format: the selection `0x5e1ec7f0`, the keys of slices, and receipts under a listed name that is no dataset yet

**How it showed.** In a model's review of [NA9](na9-attacks-at-once-pass-the-budget.md)'s fix, which brought it in. At a budget of 512 MiB, a request of 55 MiB had 560,000 small documents for one index and one for another.
It got 200, with 413 for each of the 560,000. Before that fix all were saved, at a peak of 413 MiB. Shippers drop such items, whereas several split a request that gets 413.

**Cause.** A batch that can't fit a node beside its request is refused. Other indexes might be saved by then, so the refusal could not be the request's. And this one would have fitted: over 100 MiB of what its request had reserved was for errors that its items did not have.

**Fix.** The batch that takes the most memory to parse goes first, alone, and may use the room for its items' errors until it proves to need those. The request above is saved again, and so is one of 62 MiB, at a peak of 401 MiB in one run.

If the batch is still too large, and no earlier try has saved another of the batches, the whole request gets 413 with nothing saved.
If one has, the request's halves would count twice, so the refusal stays the items'. That takes an earlier build, or a node with more memory on which the costliest batch was refused for another reason.

## Slices

A shipper that does not split on 413 still lost the request. So the node now splits it (`internal/api/elastic/slices.go`), and the above holds only before cluster version 3.
It cuts the body as it skims it, and keeps the slices compressed, since the key is a hash of all the bytes and nothing may be saved before that is known. It then gives that key a receipt in each index which says "in slices", so a node with more memory follows, and saves the slices one by one.
If another try has saved an index whole, it answers by that receipt.

Cutting every large request on every node would have needed no such receipt, but would have changed what ordinary requests of 5 to 10 MiB are promised.

**What remains.** A request gets 413 if its compressed slices and 24 MiB don't fit, which takes a budget well under 512 MiB, or if it is past the protocol's 64 MiB. Packing the slices with zstd in place of S2 was tried, and the test still got 413: no compression holds noise. The request would have to be kept outside memory until its hash is known. Ingest nodes have no disk, and the blob store was not tried.
