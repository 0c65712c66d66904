# A10: A command went to another cluster than its flags named

- Status: fixed
- Kind: lost data
- Test: `TestAPI/which_cluster` and `TestUpRefusesWhatItWouldIgnore` in test/contract
- Cost: none
- Upgrade: Commands refuse a `SHARDLOG_URL` that is not an address of `SHARDLOG_CLUSTER`, and `up` refuses shape flags that differ from the existing cluster's.

## How it showed

With `SHARDLOG_CLUSTER` exported, `tenant drop acme --url STAGING --token T` dropped production's tenant.

## Cause

The cluster file's addresses and token replaced the others, wherever each came from.

## Fix

A flag outranks the environment. An address and a cluster file of the same rank must name the same cluster. `--token` is always the token that is used.

Other flags that were passed over are now refused: a shape for `up` that differs from the existing cluster's, `host --dir` or `--first-port` without `--join`, `send --text` without CSV, `plan --backup` without `--from`, and `plan --shards` or `--key-window` with it.
