# CNX4: an interrupted `send --again` was never sent

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAnInterruptedAgainGoesOnAsItSays` in test/contract
- Cost: none

## How it showed

Interrupted during its check, it said to go on without `--again`. That gave "already saved", and none of 600,000 deleted events came back.

## Cause

Until the new source's first batch, the next run found only the old source.

## Fix

A path's note that names an unstarted source stands for `--again`. Before that note is written, the message asks for the flag. It also says which of several files still need it.
