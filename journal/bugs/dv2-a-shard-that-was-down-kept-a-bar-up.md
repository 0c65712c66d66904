# DV2: One shard that was down kept an earlier build's bar on batches up in all

- Status: fixed
- Kind: hang
- Test: `TestAShardThatIsDownKeepsNoBarUpInTheOthers` in internal/writer
- Cost: none

## How it showed

The test had been removed with the code that puts a bar up. Put back, it failed. The bug is in no release.

## Cause

ab18a17 may leave a bar up, and a batch lifts it. The lifting had been merged with that of another flag, which first waits for every shard to have the settings.

## Fix

The flag is cleared at the home shard first, as it was.
