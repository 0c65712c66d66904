# P6: A log node that only its peers could reach kept logs that nobody could use

- Status: fixed
- Kind: hang
- Test: `TestALogNodeThatOnlyItsPeersCanReachIsUsedThroughThem` in internal/log/logserver
- Cost: one more service between clients and log nodes

## How it showed

The ingest and query nodes could not call one log node. Every query was refused, though the other two were in reach.

## Cause

Followers only redirected, and the sequencer heard its peers, so it never gave way.

## Fix

A client that is sent to a node which it cannot dial has the sender relay the connection, and tries the direct way every 10 s. Moving the logs instead could flap between clients that see different nodes.
