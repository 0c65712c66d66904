# L9: A slow snapshot deposed each sequencer in turn

- Status: fixed
- Kind: hang
- Test: `TestALargeStateIsEncodedForOthersWhileTheNodeGoesOn` in internal/log/core, `TestABackupsAnswerCanBeBuiltLater` in internal/shard, `TestALargeControlStateCanBeEncodedWhileItChanges` in internal/control
- Cost: none

## How it showed

With five replicas and a snapshot that took 2 s, a wiped replica was never rebuilt, and each node in turn stalled and was deposed.

## Cause

The snapshot was encoded under the node's one lock, which also stops heartbeats.

## Fix

Version 0.1.0 already froze a large shard's state and encoded it in the background for a peer. A backup's snapshot was still built under the lock, with the same effect, and is now built in the background too, two at a time.

The control log's state grows with tenants and tokens, and was still encoded under the lock: for a peer, for a rewrite, and for each node that starts. It is now frozen too. Only the copying of its maps is left under the lock.
