# CI10: A log's reserve could shrink under a frame that counted on it

- Status: fixed
- Kind: hang
- Found by: a run of CI
- Test: `TestAFrameThatArrivesWhileTheReserveShrinksGetsItsRoom` in internal/log/logserver
- Cost: a frame takes the reserve's lock while over 512 KiB are in flight

## How it showed

`TestABurstOnASmallDiskLeavesTheRoomForRemovals` failed once under the race detector: its removal was refused for two minutes. A minute of reruns did not show it again.

## Cause

By reading, there were two ways. A frame found the reserve large enough, without the lock, while a reading of the free space was giving that room up. And the test could give the node a frame before it had its reserve, which no client can. Which of them struck is not known.

## Fix

A frame that needs room looks under the lock, and the test waits for the node to start.

The same run failed KN44's test, which restarted a node that `up` restarted too. It now passes `--no-restart`.
