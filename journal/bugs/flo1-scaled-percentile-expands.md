# FLO1: One negative value took a percentile past twice the memory

- Status: fixed
- Kind: crash
- Found by: a model's outside test
- Test: `TestOneOddValueDoesNotHaveEveryOperandScaled` in internal/engine
- Cost: none

## How it showed

A p99 of `duration_ns / 1000000.0` over 8 million events, one of them -1, took a node of 512 MiB past 1 GiB.

## Cause

Once one block was off the shortcut, every operand was made a decimal, in a map that nothing was charged for.

## Fix

The rank is found by binary search across the parts, each of which is in order.
