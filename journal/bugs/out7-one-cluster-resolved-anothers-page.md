# OUT7: One cluster resolved another's PagerDuty alert

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestTwoClustersPageApart` in internal/alert
- Cost: none

## How it showed

Two clusters' rules of one name became unknown. One alert opened, and the first to recover closed it.

## Cause

The key had only the rule's name and the tenant's number.

## Fix

As [OUT6](out6-a-late-known-closed-a-later-page.md): the key now has the tenant's name and a time in nanoseconds. The cluster's id would have kept a restored cluster from closing what the original opened.
