# AUD6: On full log disks a dashboard or a rule could not be deleted

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestFullDisksTakeTheRemovalOfADefinitionButNoNewOne` in internal/shard, and `TestFullDisksTakeAChangeOfLimitsButNoNewTenant` in internal/control
- Cost: these records share the reserve with deletes and drops

**How it showed.** With the log's disks full, a `DELETE` of a dashboard or a rule got 503, even where dashboards had filled them. So did a change of a tenant's limit.

**Cause.** A record's purpose went by its kind alone, and one kind both defines a thing and removes it.

**Fix.** The removal of a rule, a dashboard or a silence counts as `Removes`, as does a change to a tenant that exists. New and changed definitions still wait for room.
