# TEA8: Rules stopped while other query nodes served

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestRulesRunWhileAnyQueryNodeDoes` in test/alerts
- Cost: with over four query nodes, each makes one more call in 2 s

## How it showed

Four of eight query nodes died, and a tenant's rules were never evaluated again.

## Cause

Only the four nodes that are ranked for a shard followed it.

## Fix

The others stand in, in the order of a ring from the best ranked one. So each need only watch the node before it, where ranking all nodes would have each watch all. A ranked node that returns asks the first four of them what they covered.
