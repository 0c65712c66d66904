# KN43: One tenant's crowd slows the others

- Status: open, no time
- Kind: broken promise
- Found by: [runs of incidents](../incidents.md)
- Test: `TestOneTenantsCrowdLeavesAProcessorForOthers` in internal/admit/sched is expected to fail
- Cost: none

A crowd raises other tenants' p99 up to sixfold, and an incident 5 to 17 times.

**One cause** is in the test: a tenant's short jobs may hold every slot, so another's query queues at each of its turns. How much of the rise that explains, beside cores that are shared with other roles, was not measured. No fix was tried.
