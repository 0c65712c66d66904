# CM3: Another try of a bulk request saved items that had been refused

- Status: fixed
- Kind: wrong answer
- Test: `TestARepeatSavesNoItemThatWasRefused`, `TestNoTrySavesAnItemThatAnotherWasRefused`, `TestARefusalOfAWholeRequestVoidsTheTryThatIsUnderWay`, `TestARepeatCreatesNoDatasetThatWasRefused`, `TestNoTrySavesARefusedIndexOnceItIsADataset` and `TestTriesThatRaceAreAllToldTheSame` in internal/api/elastic
- Cost: A new shard record (Forgo, kind 41), which earlier builds can't read. One is written for each part or index that a quota refuses whole, and beside saved items it takes a key, even past `remembered_keys`. A resend within about a second of a whole refusal may get 503. A shard hashes each batch's key once more. A request with several indexes first reads from the log twice for each, and so needs the home and one more shard of each, until its node has known them all for a key window and 4 minutes. With one of two datasets' 4 shards down, about 55% of such requests were saved where 75% had been, and none if that was a home. It gets 503 if one is made and widened meanwhile

**How it showed.** 79 items met `field_names` = 40, and 39 were saved. With the limit raised, the same bytes saved 15 more, also after a delete or a drop. And with two tries at once, one was told 422 for items that the other then saved.

**Cause.** A receipt says which items its batch has ([NP1](np1-repeated-bulk-request.md)). A part or an index with nothing to save had no batch, and so no receipt.

**Fix.** Before such a refusal is told, a Forgo record takes the key with an empty selection. The log decides between that and any other try's batch, and every try answers by the receipt.

A request that saves nothing at all must leave no key, so that it can be sent again once there is room. Its Forgo only voids the tries that had arrived by then, which may have passed the quotas earlier.
It then looks the key up, in case one of them was quicker.

A name that has never been a dataset's can't keep a receipt. The quotas that refuse it are what bounds a shard's memory of names, and nothing would purge a name that no directory lists.
So its refusal is lodged, as a receipt, in one of the request's datasets that has saved items. A request with several indexes looks for that before it saves anything. `unborn.go` says why no try can slip between.
To refuse such a request whole would have been simpler, but a shipper would then drop its good items, or send them for ever.

This is about quotas. An index that one node's memory can't hold gets no receipt, so that a larger node may still save it (SK2).
