# CI4: A blob node on an old disk was ready while a blob still lacked its fragment

- Status: fixed
- Kind: risk of loss
- Found by: `TestARandomOperatorLosesNothing`, repeated on busy cores
- Test: `TestAFragmentThatAPeerHasTooDoesNotMakeANodeReady` in internal/blob/blobserver
- Cost: none

## How it showed

Seed 1 of `TestARandomOperatorLosesNothing` failed in 4 of 10 runs: a node that had started on an old disk was ready, with a blob of 4+2 on only five hosts. An operator who goes by readiness would take the next host away with one fewer to spare than promised.

## Cause

The old disk had a fragment that had since moved to a peer. Either of the two could be counted as its holder. If that was the returning node, it thought that it had its share. The missing fragment was then meant for the peer, whose disk was full.

## Fix

A node has its share only if the blob would be on fewer hosts without it. Of two nodes with the same fragment, one that can store nothing is counted first, which leaves the other free for the missing one. The seed then passed 20 of 20 runs.
