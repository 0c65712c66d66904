# CNX3: a file that was added to itself counted twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence` in test/contract, cases `short_twice`, `tiny_twice` and `five_times`
- Cost: an undated log that repeats all that it had when it was last sent needs `--allow-overlap`
- Upgrade: A file that gains a copy of all of its saved events is refused unless `--allow-overlap` is given.

## How it showed

80 rows without times, or 3 with, were saved again once they were added to themselves. So was any file five times over.

## Cause

A file's own outline was searched only for pieces, and a run that was found four times counted for nothing.

## Fix

A run's first three places are kept however often it occurs, and one rule finds all of a file, its own or another's. One event that is added to itself, or under eight kinds without times, still passes: a heartbeat's log grows just so.
