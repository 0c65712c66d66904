# SK2: A large `_bulk` for several indexes was answered 200, with sound items refused for the node's memory

- Status: fixed
- Kind: lost data
- Test: `TestARequestForSeveralIndexesIsTooLargeAsAWhole` and `TestSmallDocumentsAreNotRefusedForErrorsThatTheyLack` in internal/api/elastic
- Cost: Where one of several indexes has 1 MiB or more, the costliest is saved before the others begin. A shipper that does not split a request on 413 still loses one that can't fit, and now with its other indexes

**How it showed.** In a model's review of [NA9](na9-attacks-at-once-pass-the-budget.md)'s fix, which brought it in. At a budget of 512 MiB, a request of 55 MiB had 560,000 small documents for one index and one for another.
It got 200, with 413 for each of the 560,000. Before that fix all were saved, at a peak of 413 MiB. Shippers drop such items, whereas several split a request that gets 413.

**Cause.** A batch that can't fit a node beside its request is refused. Other indexes might be saved by then, so the refusal could not be the request's. And this one would have fitted: over 100 MiB of what its request had reserved was for errors that its items did not have.

**Fix.** The batch that takes the most memory to parse goes first, alone, and may use the room for its items' errors until it proves to need those. The request above is saved again, and so is one of 62 MiB, at a peak of 401 MiB in one run.

If the batch is still too large, and no earlier try has saved another of the batches, the whole request gets 413 with nothing saved.
If one has, the request's halves would count twice, so the refusal stays the items'. That takes an earlier build, or a node with more memory on which the costliest batch was refused for another reason.
