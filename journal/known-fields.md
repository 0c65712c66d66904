# Known fields, and a delete's meaning

**Problem.** `usr IS NULL`, a typo, erased a whole dataset and said 200. `statuss >= 500` counted zero in Grafana, which shows no warnings. Refusing those needs a list of fields that can be trusted, and each shard
forgot its own with its last block, or by leaving the read set.

**Fields are kept until the dataset is dropped.** The contract would let them go 30 days after their last event, but nothing knows when that was: a block's record does not list its fields, and adding that would
make every Data record longer. The price is that `field_names` can be freed only by dropping. A shard that leaves the read set hands its fields to the home shard, in the same record. It keeps its own copy, since a query
that read the home shard just before may still be on its way. After a drop it loses that copy before it is read again: see [NP6](bugs/s7-s12-s8-drops.md).

**Old logs must replay to their old digests,** so "keep the fields" could not simply become the rule. It is switched on, for each dataset, by the first record of this build that could remove a last block.
A version for the whole log was the alternative. It would have had to be raised before the first write, by a step that every old node refuses.

**Where the check runs.** A query scans first, and each shard's reply says which of the named fields it knows, as before. Only if one is unknown everywhere does a second round fetch the names, for the nearest and for the rule on case.
Sending a case variant with every reply would have cost each leaf a walk over all names, for any field that is merely rare. A delete asks the logs: the home shard first, and the others only if it would be refused.

**`requests.status` is decided before the scan,** in a round of its own, and every node plans by that decision. Guessing and checking afterwards saves the round, but the wrong guess can fail to plan at all, as in
`SELECT requests.status … GROUP BY status`. With a shard missing the call is 503, even with `allow_partial`: that shard may know the whole name.

**A repeat must finish a delete with the first try's meaning.** A field of the whole name may have appeared since, or the cluster been upgraded. So the home shard keeps the meaning with the key, and a repeat
gets it back. It asks and does not append. An append just as the key is forgotten would be a new delete that nobody had checked, and a repeat, which no rate limits, would write its text to every shard again.
