# L9: A slow snapshot deposed each sequencer in turn

- Status: fixed
- Kind: hang
- Test: `TestALargeStateIsEncodedForOthersWhileTheNodeGoesOn` in internal/log/core, `TestABackupsAnswerCanBeBuiltLater` in internal/shard
- Cost: none

## How it showed

With five replicas and a snapshot that took 2 s, a wiped replica was never rebuilt, and each node in turn stalled and was deposed.

## Cause

The snapshot was encoded under the node's one lock, which also stops heartbeats.

## Fix

Version 0.1.0 already froze a large shard's state and encoded it in the background for a peer. A backup's snapshot was still built under the lock, with the same effect, and is now built in the background too, two at a time. The control log's machine cannot be frozen, but it holds no keys or blocks, and stays small.
