# NA8: A stranger's broken HTTP/2 connections stayed in memory for three minutes

- Status: fixed
- Kind: crash
- Test: `TestABrokenConnectionLeavesNoMemoryBehind` in internal/api
- Cost: an idle HTTP/2 connection is closed without a GOAWAY

## How it showed

After waves of connections with no token, a node with a budget of 512 MiB held 546 MB of live heap with only 343 goroutines. Most of it belonged to connections that were closed.

## Cause

When a connection ends with streams open, net/http stops its idle timer and then closes the streams, which starts the timer again. The timer keeps the connection's buffers until `IdleTimeout` has passed. The limit counts only open connections, so there was no bound.

## Fix

The server has no `IdleTimeout` of net/http's. The table of connections keeps the timer, and stops it when one closes. Frames are at most 16 KiB, which is also the size of a connection's buffer for them.
