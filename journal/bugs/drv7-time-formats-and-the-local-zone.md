# DRV7: `--time-format` dropped an offset after `%+`, and went by the sender's zone

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestTimesInFiles` and `TestTheSendersZoneDoesNotMatter` in internal/eventfile
- Cost: none

## How it showed

`10:00:00 UTC 2026 +0200` under `%+ %z` was saved as 10:00 UTC. In London, a July time in GMT was refused, and a January time in BST accepted.

## Cause

SHP8's fix hid the word UTC from Go's parser only where `%Z` was written out. That parser also looks names up in the local zone.

## Fix

UTC and GMT are always matched as plain words, in `%+` too. Any name that is left to the parser is refused, unless there is an offset.
