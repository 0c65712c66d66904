# CM3: Another try of a bulk request saved items that had been refused

- Status: partly fixed
- Kind: wrong answer
- Test: `TestARepeatSavesNoItemThatWasRefused`, `TestNoTrySavesAnItemThatAnotherWasRefused` and `TestARefusalOfAWholeRequestVoidsTheTryThatIsUnderWay` in internal/api/elastic. `TestARepeatCreatesNoDatasetThatWasRefused` there is expected to fail
- Cost: A new shard record (Forgo, kind 41), which earlier builds can't read. One is written for each part or index that a quota refuses whole, and beside saved items it takes a key, even past `remembered_keys`. A resend within about a second of a whole refusal may get 503. A shard hashes each batch's key once more
- Known issue: If a quota refuses all of a bulk request's items for an index that has never been a dataset, and others are saved, a repeat after the limit was raised saves them too. Its reply says so, and nothing counts twice unless they were also sent in another request. Create the datasets beforehand

**How it showed.** 79 items met `field_names` = 40, and 39 were saved. With the limit raised, the same bytes saved 15 more, also after a delete or a drop. And with two tries at once, one was told 422 for items that the other then saved.

**Cause.** A receipt says which items its batch has ([NP1](bug-np1-repeated-bulk-request.md)). A part or an index with nothing to save had no batch, and so no receipt.

**Fix.** Before such a refusal is told, a Forgo record takes the key with an empty selection. The log decides between that and any other try's batch, and every try answers by the receipt.

A request that saves nothing at all must leave no key, so that it can be sent again once there is room. Its Forgo only voids the tries that had arrived by then, which may have passed the quotas earlier.
It then looks the key up, in case one of them was quicker.

**What is left.** A name that has never been a dataset's gets no receipt, only that voiding. The quotas that refuse it are what bounds a shard's memory of names, and nothing would purge a name that no directory lists.
A receipt in one of the request's other datasets would do, but each request would then have to read all of those before it saved anything.
