# AUD4: Quotas were passed through a node that had been paused or restarted

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestTheLimitOnKeysHoldsOnANodeWithoutASurvey` and `TestALimitHoldsOnANodeThatStoodStill` in internal/ingest. None shows that a report is sent again
- Cost: a tenant's first keyed block on a node, and its first block after the node stood still, wait for a survey. That takes up to 3 s while shards are silent
- Upgrade: reports are sent again only after `upgrade finalize`.

**How it showed.** Three ingest nodes were paused while a tenant filled a `stored_bytes` of 1,000,000 through the fourth. Afterwards they let it reach 1,213,131. Restarted nodes passed a `remembered_keys` of 400 by up to 25.

**Cause.** LED3's reports were sent once, so a paused node never heard them, and went on with its old survey. A node without a survey waited for one only if `stored_bytes` was set.

**Fix.** What a silent peer has not heard is summed, and sent until it has. Since the teller may be gone by then, a node that finds that it stood still also stops using its surveys. A limit on keys makes the first keyed block wait too, also where a small budget has set it.

`TestANodeLearnsWhatOthersHaveStored` had required that a node without a survey take the 101st key of 100. It now shows the renewal of an old survey.
