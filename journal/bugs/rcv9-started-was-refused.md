# RCV9: `?started=true` got 400

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestSources` in test/contract
- Cost: none

## How it showed

A source's `GET` refused the parameter on which [COR6's fix](cor6-a-stalled-node-stopped-a-sender.md) rests.

## Cause

`parametersOf` lacked it, and no test sent it to a real node.

## Fix

It is listed. The other parameters that the native API reads were there.
