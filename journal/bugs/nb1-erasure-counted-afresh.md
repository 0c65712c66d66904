# NB1: A blob node that restarted every few minutes never erased deleted bytes

- Status: fixed
- Kind: false comfort
- Test: `TestErasureIsNotPutOffByRestarts` in internal/blob/volume
- Cost: after a crash, the segments that were open are rewritten at once

## How it showed

The documents admitted it: the five minutes were "counted afresh if the node restarts".

## Cause

The time of a segment's first death is only in memory, and a start set it to the present.

## Fix

Dead bytes that are found at start count as overdue.
