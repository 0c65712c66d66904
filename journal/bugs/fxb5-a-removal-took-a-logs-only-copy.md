# FXB5: `node remove` took out the only current copy of a log

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestALogNodeWithTheOnlyCurrentCopyIsNotRemoved` in test/scenario
- Cost: the removal of a silent log node surveys the log nodes first, which takes up to 8 s more if nodes hang
- Upgrade: while any log waits for an operator, a silent log node is removed only with `--force`

## How it showed

One log node was down while events were saved. Then a second was switched off, and a third came back on a new disk. `recover` said that some logs waited for the second, and yet `node remove` took it out. The manual's next step is to wipe its disk.

## Cause

The removal took the other nodes' answering to show that they had everything. That had been put right for blob nodes alone.

## Fix

It makes the plan that `recover` shows, and refuses while any log lacks a quorum of current replicas. It does not ask whether the node is among that log's voters, since old disks may not know that the log has moved there.
