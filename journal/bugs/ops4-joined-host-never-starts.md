# OPS4: A joined host never started again once one of its nodes was removed by the API

- Status: fixed
- Kind: crash
- Found by: a model's outside test
- Test: `TestHostJoinsWithOneCommandAndTakesAnyCall` in test/contract
- Cost: a new host with a wrong admin token warns and tries again, where it exited

## How it showed

It exited with "was removed" at each start, and took its other nodes with it.

## Cause

Any refusal of a join ended the host.

## Fix

A host that has members warns, and goes on. A refused token is tried again.
