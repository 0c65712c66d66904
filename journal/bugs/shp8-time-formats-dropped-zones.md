# SHP8: `--time-format` dropped some zones

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestTimesInFiles` in internal/eventfile
- Cost: none

## How it showed

`10:00 UTC+0200` under `%Z%z`, and `10:00 PST` under `%+`, were saved as 10:00 UTC.

## Cause

Go's parser lets the word UTC win over an offset, and the check for other names looked only for `%Z`.

## Fix

An offset decides wherever the format has one, so `-0800 PST` is no longer refused. Otherwise any name but UTC and GMT is refused, whichever directive read it.
