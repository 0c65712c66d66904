# OPS9: Adding a role to `--join` gave it another node's ports

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAnAddedRoleTakesFreePorts` in internal/cluster
- Cost: none

## How it showed

A log node was listed at the blob node's ports, and the two raced for them.

## Cause

Ports were numbered by the order of the roles.

## Fix

A listed node keeps its addresses, and a new one takes the first that the file does not have.
