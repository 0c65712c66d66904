# KN44: `limits_in_force` left out what small nodes lower

- Status: fixed. The refusals of a full cluster are no bug
- Kind: broken promise
- Found by: a model's reading of the documents
- Test: `TestLimitsInForceHaveTheDefaultsThatSmallNodesLower` in test/contract
- Cost: `GET /v1/tenants` asks the ingest nodes for their budgets, and waits up to 0.5 s for a silent one
- Format: from cluster version 3, `memory_bytes` in a node's condition

**Cause.** Ingest nodes lower three defaults to fit their budgets, and the replies were made from the table of defaults.

**Fix.** Both use one function. A `PUT` is answered by an ingest node, for its own budget. The list is a query node's, which goes by the smallest ingest node that answers, or by its own budget if none does.

**What stays.** A tenant is refused below its limits once a log node or a shard is full. A quota is a ceiling and reserves nothing, as [the manual says](../../docs/operations/quotas.md#all-tenants-together), and the other choice is a node that runs out of memory.
