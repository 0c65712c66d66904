# ZAP2: After a replacement by its copy, what a file gained was saved twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAFileThatReplacedADatasetIsNotSentAgain` (`forked`, `overtaken`) in test/contract
- Cost: none

## How it showed

a.csv was sent, and its copy b.csv replaced the dataset. Both grew from 200 rows to 250 and were sent, which left 300.

## Cause

The fix of SHP12 gave the same events a second source, and each path went on in its own.

## Fix

A file that has grown goes on in the replacement's source, if it begins with that one's events and its own source has no more.
