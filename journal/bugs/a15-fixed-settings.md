# A15: Nothing checked the settings that are fixed for good

- Status: fixed
- Kind: wrong answer
- Test: `TestAConnectionIsMadeOnlyToTheNodeWantedAndWithItsSettings` in internal/rpc, `TestAStorageNodeKeepsToTheSettingsOfItsData` in internal/node
- Cost: a file `SETTINGS` in each storage node's folder
- Upgrade: Nodes that differ in `shards`, `replicas` or `key_window` make no connection, and storage nodes don't start if those have changed.

## How it showed

An ingest node with another `shards` acknowledged deletes that missed events. With `replicas` lowered in every file, the cluster threw away its copies.

## Cause

Connections and disks knew only the cluster's id.

## Fix

The handshake compares `shards`, `replicas` and `key_window`. Storage nodes record them once the control log has answered, and refuse to start with others. A folder of an earlier build has no record until its first start on this one.
