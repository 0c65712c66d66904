# Q1: One short query took a node to four times its memory

- Status: fixed
- Kind: crash
- Test: `TestResultsAreChargedAsTheyAreBuilt` and `TestRememberedArgumentsAreCharged` in internal/engine
- Cost: none

## How it showed

Sort keys, maxima and columns of 1 MB for each of 2,000 rows. Later work had mended the cases with built strings. Those with one stored string that all rows share still killed a node.

## Cause

Results were charged by rows, a chunk or 64 at a time, and only strings that a function had built were counted in between. What each aggregate remembers of its argument, up to 256 KiB, was never counted.

## Fix

Stored strings that go to an aggregate count as built ones do. Events and output rows are charged by bytes as well as by rows. Remembered arguments are part of an aggregate's size. The reproduction's eight queries now peak under 220 MiB on a budget of 512.
