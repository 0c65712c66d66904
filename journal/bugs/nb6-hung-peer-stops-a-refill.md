# NB6: A peer whose disk hung all but stopped a blob node's refill

- Status: fixed
- Kind: hang
- Test: `TestAPeerWhoseDiskHangsDoesNotHoldUpARefill` in internal/blob/blobserver
- Cost: repair gives a fetch 15 s plus half a second for each MiB, instead of 2 minutes, and leaves a peer that served nothing in that time alone for a minute

## How it showed

By reading.

## Cause

Each fetch holds its name and a share of the memory for repair. Those from the hung peer held them for two minutes, and were begun again a quarter of a second later.

## Fix

Fetches time out sooner, by their size. A peer that served none meanwhile is not fetched from for a minute, in which the sound peers fill the node.
