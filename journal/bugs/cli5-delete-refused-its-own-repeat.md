# CLI5: `shardlog delete --key` refused its own repeat

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestTheDeleteCommandTakesItsOwnRepeat` in test/backup
- Cost: none

## How it showed

An id had arrived as text since the first try, and the repeat was refused as a likely mistake.

## Cause

The command counts first, and the count knows no key.

## Fix

With `--key`, a count that is refused for its meaning leaves the verdict to the delete, which checks only a new one.
