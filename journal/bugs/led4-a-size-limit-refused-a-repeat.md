# LED4: A lowered size limit refused the repeat of a saved rule or dashboard

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestALoweredSizeLimitRefusesNoRepeat` in internal/alert
- Cost: an oversized definition leaves a note in its directory shard, as other refusals by a quota do

**How it showed.** A `PUT` succeeded under a key, the admin lowered `alert_rule_bytes` or `dashboard_bytes`, and the repeat got 422 though the rule was live.

**Cause.** These two limits were checked before the key was looked up.

**Fix.** They are checked where the other quotas are, so a known key gets its first verdict, and a refusal voids the earlier tries.
